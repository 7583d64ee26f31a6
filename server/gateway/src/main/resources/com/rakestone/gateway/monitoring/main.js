// Draws the view that a gateway derives. The page itself decides no state.

import { createNote } from "./elements.js";
import { GroupHistory } from "./history.js";
import { renderGroup, updateGroupCharts } from "./panels.js";
import { Poller } from "./poller.js";
import { NO_DATA_STATE, renderNoData, renderSummary } from "./summary.js";
import { updateChildren } from "./update.js";

const RENDER_INTERVAL_MS = 1000;
const VIEW_KEY_PATTERN = /^[\w-]+:\w+:ADMIN_VIEW:[\w:]+$/;

const getElement = (id) => document.getElementById(id);
const cluster = await (await fetch("api/cluster")).json();
const histories = new Map(cluster.replicas.map((replica) => [replica.group_id, new GroupHistory()]));
const origins = new Set([location.origin, ...cluster.replicas.map((replica) => replica.origin)]);
const poller = new Poller([...origins], {
  onView: showView,
  onFailure: renderPage,
  onKeyRefusal: () => setViewKey("", "The key is invalid or revoked."),
});
let view = null;

function showView(newView) {
  view = newView;
  view.groups.forEach((group) => histories.get(group.group_id).addView(group, performance.now()));
  renderPage();
}

function renderPage() {
  if (poller.isStale()) {
    updatePage(NO_DATA_STATE, renderNoData(poller.latest?.date), []);
  } else if (view) {
    const context = { cluster, hasViewKey: poller.viewKey !== "" };
    const articles = view.groups.map((group) => renderGroup(group, histories.get(group.group_id), context));
    updatePage(view.state, renderSummary(view, poller.latest.date), articles);
    view.groups.forEach(({ group_id: id }) => updateGroupCharts(id, histories.get(id), poller.latest.timeMs));
  } else {
    updatePage("Loading", createNote("Loading…"), []);
  }
}

function updatePage(state, summary, articles) {
  document.title = `${state} · Rakestone`;
  updateChildren(getElement("summary"), [summary]);
  updateChildren(getElement("groups"), articles);
}

/** Lock is a separate button, so the second click of a double click on Unlock does nothing. */
function setViewKey(key, message) {
  if (poller.viewKey && !key) {
    view = null;
    histories.forEach((history) => history.removeRestrictedData());
  }
  poller.viewKey = key;
  Object.assign(getElement("key-input"), { value: "", hidden: key !== "" });
  Object.assign(getElement("key-button"), { textContent: key ? "Unlocked" : "Unlock", disabled: key !== "" });
  getElement("lock-button").hidden = key === "";
  getElement("key-message").textContent = message;
  renderPage();
}

function submitKeyForm(event) {
  event.preventDefault();
  const key = getElement("key-input").value.trim();
  if (VIEW_KEY_PATTERN.test(key)) {
    setViewKey(key, "");
  } else {
    // A key that can change anything must not be sent by a browser, perhaps without TLS.
    setViewKey("", "Expected the contents of a view key file.");
  }
}

getElement("cluster-description").textContent =
  `${cluster.layout.replace("_", "-")} layout · ${cluster.durability} durability`.toLowerCase();
getElement("key-form").addEventListener("submit", submitKeyForm);
getElement("lock-button").addEventListener("click", () => setViewKey("", ""));
// The event does not bubble. A list of sessions has rows only while it is open.
getElement("groups").addEventListener("toggle", renderPage, { capture: true });
poller.startPolling();
setInterval(renderPage, RENDER_INTERVAL_MS);
