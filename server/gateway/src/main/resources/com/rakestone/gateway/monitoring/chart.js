// Plots a group's recent points with uPlot.

import { createElement } from "./elements.js";
import { HISTORY_DURATION_MS } from "./history.js";

const HEIGHT_PX = 196;
const FONT = "11px Inter, system-ui, sans-serif";
const EPOCH_LABEL_WIDTH_PX = 64;
const AGE_INTERVALS_S = [30, 60];

/** The `plot` and its `container`, by chart ID. */
const chartsById = new Map();

/** Returns a function, so that each redraw follows the color scheme. */
const createColor = (name) => () => getComputedStyle(document.body).getPropertyValue(`--${name}`);

/** Of markers that are too close for a label each, only the newest has one. */
function drawEpochMarkers({ ctx, bbox, epochChanges = [], valToPos }) {
  let lastLabelX = Infinity;
  ctx.save();
  Object.assign(ctx, { fillStyle: createColor("muted")(), textAlign: "right", textBaseline: "bottom" });
  for (const { ageS, epoch } of epochChanges.toReversed()) {
    const x = valToPos(ageS, "x", true);
    ctx.fillRect(x, bbox.top, devicePixelRatio, bbox.height);
    if (lastLabelX - x >= EPOCH_LABEL_WIDTH_PX * devicePixelRatio) {
      ctx.fillText(`epoch ${epoch}`, x, bbox.top - 8 * devicePixelRatio);
      lastLabelX = x;
    }
  }
  ctx.restore();
}

function createPlot(container, { series, formatValue }) {
  const axis = { font: FONT, stroke: createColor("muted"), ticks: { show: false } };
  const formatAge = (ageS) => (ageS === 0 ? "now" : `−${-ageS} s`);
  const options = {
    width: container.clientWidth,
    height: HEIGHT_PX,
    padding: [24, 14, 0, 0],
    cursor: { show: false },
    legend: { live: false },
    scales: {
      x: { time: false, range: [-HISTORY_DURATION_MS / 1000, 0] },
      y: { range: (_plot, _minimum, maximum) => uPlot.rangeNum(0, Math.max(4, maximum), 0.1, true) },
    },
    axes: [
      { ...axis, size: 24, grid: { show: false }, incrs: AGE_INTERVALS_S, values: (_, ages) => ages.map(formatAge) },
      { ...axis, size: 56, grid: { stroke: createColor("border"), width: 1 }, values: (_, all) => all.map(formatValue) },
    ],
    series: [{}, ...series.map(({ label, color }) => ({ label, class: color, stroke: createColor(color), width: 1.8, points: { show: false } }))],
    hooks: { draw: [drawEpochMarkers] },
  };
  return new uPlot(options, null, container);
}

/** Returns the element that `updateChart` fills once it is in the document. */
export function createChartContainer(id) {
  const container = Object.assign(createElement("div", "chart"), { id });
  container.dataset.external = "";
  return container;
}

/** `definition` has `formatValue` and `series`, each with the `key` of its property in `points`, a `label` and a `color`. */
export function updateChart(id, definition, points, nowMs) {
  const container = document.getElementById(id);
  if (chartsById.get(id)?.container !== container) {
    chartsById.get(id)?.plot.destroy();
    chartsById.set(id, { container, plot: createPlot(container, definition) });
  }
  const { plot } = chartsById.get(id);
  const getAgeS = (point) => (point.timeMs - nowMs) / 1000;
  plot.epochChanges = points
    .filter((point, index) => point.epoch !== (points[index - 1]?.epoch ?? point.epoch))
    .map((point) => ({ ageS: getAgeS(point), epoch: point.epoch }));
  plot.setSize({ width: container.clientWidth, height: HEIGHT_PX });
  // uPlot leaves a gap at null.
  plot.setData([points.map(getAgeS), ...definition.series.map(({ key }) => points.map((point) => point[key] ?? null))]);
}

export const getPlottedData = (id) => chartsById.get(id).plot.data;
