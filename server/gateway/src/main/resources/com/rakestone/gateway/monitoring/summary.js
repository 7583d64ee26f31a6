// Renders the banner with the cluster's state, the time of the last data, and one line per group.

import { createBadge, createElement, createLink, formatTime, getSeverity } from "./elements.js";

export const NO_DATA_STATE = "NO DATA";

function createBanner(state, lastDataDate, content) {
  const stateLabel = Object.assign(createElement("strong", "", state), { id: "cluster-state", role: "status" });
  const time = lastDataDate ? `Last data ${formatTime(lastDataDate)} UTC` : "No data has arrived yet";
  const headline = createElement("div", "headline", stateLabel, createElement("span", "last-data", time));
  return createElement("section", `summary ${getSeverity(state)}`, headline, content);
}

function createGroupLine({ group_id: id, state, problems }) {
  const moreText = problems.length > 1 ? ` (and ${problems.length - 1} more)` : "";
  const cause = createElement("span", "", (problems[0]?.description ?? "") + moreText);
  return createElement("li", "", createLink(`#group-${id}`, `Group ${id}`), createBadge(state), cause);
}

export function renderSummary(view, lastDataDate) {
  return createBanner(view.state, lastDataDate, createElement("ul", "", ...view.groups.map(createGroupLine)));
}

export function renderNoData(lastDataDate) {
  const text = "No gateway answers this browser, so orders, halts and whether the cluster is trading are unknown.";
  return createBanner(NO_DATA_STATE, lastDataDate, createElement("p", "", text));
}
