// DOM builders and number formats. Strings become text nodes only, so user text is never parsed as markup.

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";
const INTEGER_FORMAT = new Intl.NumberFormat("en-US", { maximumFractionDigits: 0 });
const COMPACT_FORMAT = new Intl.NumberFormat("en-US", { notation: "compact", maximumSignificantDigits: 3 });
const SEVERITIES = {
  TRADING: "normal",
  UP: "normal",
  PRIMARY: "accent",
  STANDBY: "neutral",
  DEGRADED: "warning",
  CANDIDATE: "warning",
  RECOVERING: "warning",
  DEPOSED: "warning",
  HALT: "warning",
};

export const NO_VALUE = "–";

export function createElement(tagName, className, ...children) {
  const element = document.createElement(tagName);
  element.className = className;
  element.append(...children);
  return element;
}

export function createSvgElement(tagName, attributes, ...children) {
  const element = document.createElementNS(SVG_NAMESPACE, tagName);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children);
  return element;
}

/** Makes the children of `parent` equal to `nodes`. It keeps existing nodes, and so focus, selection and scrolling. */
export function updateChildren(parent, nodes) {
  nodes.forEach((node, index) => {
    const existing = parent.childNodes[index];
    if (!existing) {
      parent.append(node);
    } else if (existing.nodeName !== node.nodeName) {
      existing.replaceWith(node);
    } else if (!existing.isEqualNode(node)) {
      updateNode(existing, node);
    }
  });
  [...parent.childNodes].slice(nodes.length).forEach((node) => node.remove());
}

function updateNode(existing, node) {
  if (node.nodeType === Node.TEXT_NODE) {
    existing.data = node.data;
    return;
  }
  for (const name of new Set([...existing.getAttributeNames(), ...node.getAttributeNames()])) {
    if (!node.hasAttribute(name)) {
      existing.removeAttribute(name);
    } else if (existing.getAttribute(name) !== node.getAttribute(name)) {
      existing.setAttribute(name, node.getAttribute(name));
    }
  }
  updateChildren(existing, [...node.childNodes]);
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

/** A heading that starts with "#" marks a right-aligned column. A narrow screen shows each cell's `data-label`. */
export function createTable(headings, rows) {
  const labels = headings.map((heading) => heading.replace("#", ""));
  const createCell = (tagName, content, index) => {
    const cell = createElement(tagName, headings[index].startsWith("#") ? "number" : "", content ?? NO_VALUE);
    cell.dataset.label = labels[index];
    return cell;
  };
  const createRow = (tagName, cells) =>
    createElement("tr", "", ...labels.map((_, index) => createCell(tagName, cells[index], index)));
  return createElement("table", "", createRow("th", labels), ...rows.map((cells) => createRow("td", cells)));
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
