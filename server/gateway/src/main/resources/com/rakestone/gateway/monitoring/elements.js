// DOM builders and number formats. Strings become text nodes only, so user text is never parsed as markup.

const INTEGER_FORMAT = new Intl.NumberFormat("en-US", { maximumFractionDigits: 0 });
const COMPACT_FORMAT = new Intl.NumberFormat("en-US", { notation: "compact", maximumSignificantDigits: 3 });
const SEVERITIES = {
  TRADING: "normal",
  UP: "normal",
  PRIMARY: "accent",
  STANDBY: "neutral",
  LEARNER: "neutral",
  DEGRADED: "warning",
  CANDIDATE: "warning",
  RECOVERING: "warning",
  DEPOSED: "warning",
  HALT: "warning",
  HALTED: "warning",
  WARNING: "warning",
  INFO: "neutral",
};

export const NO_VALUE = "–";

export function createElement(tagName, className, ...children) {
  const element = document.createElement(tagName);
  element.className = className;
  element.append(...children);
  return element;
}

/** `updateChildren` reuses an element only for one with the same key. */
export function setKey(element, key) {
  element.dataset.key = key;
  return element;
}

export const getSeverity = (state) => SEVERITIES[state] ?? "critical";

export function createBadge(state) {
  return createElement("span", `badge ${getSeverity(state)}`, state);
}

export function createLink(href, ...children) {
  return Object.assign(createElement("a", "", ...children), { href });
}

export function createNote(text) {
  return createElement("p", "muted", text);
}

export function createPanel(className, title, ...children) {
  return createElement("section", `panel ${className}`, createElement("h3", "", title), ...children);
}

/**
 * Each row has a `key` and `cells`. A heading that starts with "#" marks a right-aligned column. A narrow screen shows
 * each cell's `data-label`.
 */
export function createTable(headings, rows) {
  const labels = headings.map((heading) => heading.replace("#", ""));
  const createCell = (tagName, content, index) => {
    const cell = createElement(tagName, headings[index].startsWith("#") ? "number" : "", content ?? NO_VALUE);
    cell.dataset.label = labels[index];
    return cell;
  };
  const createRow = (tagName, cells) =>
    createElement("tr", "", ...labels.map((_, index) => createCell(tagName, cells[index], index)));
  const bodyRows = rows.map(({ key, cells }) => setKey(createRow("td", cells), key));
  return createElement("table", "", createRow("th", labels), ...bodyRows);
}

export const formatTime = (date) => date.toISOString().slice(0, 19).replace("T", " ");
export const formatPercent = (ratio) => `${(100 * ratio).toFixed(1)}%`;
export const formatInteger = (value) => INTEGER_FORMAT.format(value);
export const formatCompact = (value) => COMPACT_FORMAT.format(value);
export const formatGibibytes = (bytes) => `${(bytes / 2 ** 30).toFixed(1)} GiB`;

export function formatDuration(durationUs) {
  if (durationUs < 999.5) {
    return `${formatInteger(durationUs)} µs`;
  }
  return durationUs < 999_500 ? `${formatCompact(durationUs / 1e3)} ms` : `${formatCompact(durationUs / 1e6)} s`;
}
