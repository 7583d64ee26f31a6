// A line chart of a group's recent points. Coordinates are percentages, so the text keeps its size at any width.

import { createElement, createSvgElement } from "./elements.js";
import { HISTORY_DURATION_MS } from "./history.js";

const INTERVAL_COUNT = 4;
/** The width of an epoch label in the narrowest chart. */
const LABEL_WIDTH_PERCENT = 26;

/** Returns the lowest axis maximum, at least `value`, whose intervals are round numbers. */
function roundAxisMaximum(value) {
  const minInterval = Math.max(1, value / INTERVAL_COUNT);
  const magnitude = 10 ** Math.floor(Math.log10(minInterval));
  return INTERVAL_COUNT * magnitude * [1, 2, 3, 4, 5, 6, 8, 10].find((factor) => factor * magnitude >= minInterval);
}

const toX = (ageMs) => 100 - (100 * ageMs) / HISTORY_DURATION_MS;
const toY = (fraction) => 100 - 100 * fraction;

function createAxes(maximum, formatValue) {
  return Array.from({ length: INTERVAL_COUNT + 1 }, (_, index) => {
    const fraction = index / INTERVAL_COUNT;
    const ageMs = fraction * HISTORY_DURATION_MS;
    const ageLabel = index === 0 ? "now" : `−${ageMs / 1000} s`;
    const y = `${toY(fraction)}%`;
    return [
      createSvgElement("line", { class: "grid", x2: "100%", y1: y, y2: y }),
      createSvgElement("text", { x: -8, y, dy: 3, "text-anchor": "end" }, formatValue(fraction * maximum)),
      createSvgElement("text", { x: `${toX(ageMs)}%`, y: "100%", dy: 19, "text-anchor": "middle" }, ageLabel),
    ];
  }).flat();
}

function createLine(points, key, maximum, nowMs) {
  const commands = points.map((point, index) => {
    if (point[key] === undefined) {
      return "";
    }
    const command = points[index - 1]?.[key] === undefined ? "M" : "L";
    return `${command}${toX(nowMs - point.timeMs).toFixed(2)},${toY(point[key] / maximum).toFixed(2)}h0`;
  });
  return createSvgElement("path", { class: `series ${key}`, d: commands.join("") });
}

/** Of markers that are too close for a label each, only the newest has one. */
function createEpochMarkers(points, nowMs) {
  let lastLabelX = Infinity;
  return points
    .filter((point, index) => point.epoch !== (points[index - 1]?.epoch ?? point.epoch))
    .reverse()
    .flatMap((point) => {
      const x = toX(nowMs - point.timeMs);
      const line = createSvgElement("line", { class: "marker", x1: `${x}%`, x2: `${x}%`, y2: "100%" });
      if (lastLabelX - x < LABEL_WIDTH_PERCENT) {
        return [line];
      }
      lastLabelX = x;
      return [line, createSvgElement("text", { x: `${x}%`, y: -11, "text-anchor": "end" }, `epoch ${point.epoch}`)];
    });
}

/** `labelsByKey` names the properties of each point that are plotted. */
export function createChart(points, labelsByKey, formatValue, nowMs) {
  const keys = Object.keys(labelsByKey);
  const maximum = roundAxisMaximum(Math.max(0, ...points.flatMap((point) => keys.map((key) => point[key] ?? 0))));
  const lines = keys.map((key) => createLine(points, key, maximum, nowMs));
  const plot = createSvgElement(
    "svg",
    { role: "img", "aria-label": Object.values(labelsByKey).join(", ") },
    ...createAxes(maximum, formatValue),
    createSvgElement("svg", { viewBox: "0 0 100 100", preserveAspectRatio: "none" }, ...lines),
    ...createEpochMarkers(points, nowMs),
  );
  return [
    createElement("div", "legend", ...keys.map((key) => createElement("span", key, labelsByKey[key]))),
    createElement("div", "chart", plot),
  ];
}
