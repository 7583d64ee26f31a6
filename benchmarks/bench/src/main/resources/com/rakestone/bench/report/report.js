// Plots each element with a `data-chart`, which is a Chart record as JSON.

const HEIGHT_PX = 300;
const COLOR_COUNT = 3;
const LOGARITHMIC_DISTRIBUTION = 3;
const BAND_LABEL_WIDTH_PX = 16;
const COMPACT_FORMAT = new Intl.NumberFormat("en-US", { notation: "compact", maximumSignificantDigits: 3 });

const createColor = (name) => () => getComputedStyle(document.body).getPropertyValue(`--${name}`);
const formatPercentile = (x) => `${Number((100 - 100 / x).toFixed(3))}%`;
const isPowerOfTen = (value) => Number.isInteger(Math.log10(value));

/** A band has no label if it would overprint the previous one. */
function drawBands({ ctx, bbox, valToPos }, bands) {
  let lastLabelX = -Infinity;
  for (const { start, end, label } of bands) {
    const x = valToPos(start, "x", true);
    ctx.save();
    ctx.fillStyle = "#cf222e30";
    ctx.fillRect(x, bbox.top, Math.max(2, valToPos(end, "x", true) - x), bbox.height);
    if (x - lastLabelX >= BAND_LABEL_WIDTH_PX * devicePixelRatio) {
      lastLabelX = x;
      Object.assign(ctx, { fillStyle: createColor("muted")(), textAlign: "right", textBaseline: "bottom" });
      ctx.font = `${11 * devicePixelRatio}px system-ui, sans-serif`;
      ctx.translate(x, bbox.top);
      ctx.rotate(-Math.PI / 2);
      ctx.fillText(label, -4, -2);
    }
    ctx.restore();
  }
}

function createAxis({ title, scale }, size) {
  const formatValue = scale === "PERCENTILE" ? formatPercentile : COMPACT_FORMAT.format;
  const line = { stroke: createColor("border"), width: 1 };
  const filter = (_, values) => values.map((value) => (scale === "LINEAR" || isPowerOfTen(value) ? value : null));
  return {
    label: title,
    labelSize: 20,
    size,
    stroke: createColor("muted"),
    grid: { ...line, filter },
    ticks: { show: false },
    filter,
    values: (_, values) => values.map((value) => (value === null ? "" : formatValue(value))),
  };
}

/** A logarithmic scale has no position for 0. */
function createTable({ x, y }, isLogarithmic) {
  return [x, y.map((value) => (isLogarithmic && value <= 0 ? null : value))];
}

function plotChart(container) {
  const { xAxis, yAxis, lines, bands } = JSON.parse(container.dataset.chart);
  const isLogarithmic = yAxis.scale === "LOGARITHMIC";
  const isPercentile = xAxis.scale === "PERCENTILE";
  const options = {
    width: container.clientWidth,
    height: HEIGHT_PX,
    padding: [12, 30, 0, 0],
    scales: {
      x: { time: false, ...(isPercentile && { distr: LOGARITHMIC_DISTRIBUTION }) },
      y: isLogarithmic
        ? { distr: LOGARITHMIC_DISTRIBUTION, range: (_, min, max) => uPlot.rangeLog(min ?? 1, max ?? 10, 10, true) }
        : { range: (_plot, _min, max) => uPlot.rangeNum(0, Math.max(1, max), 0.1, true) },
    },
    axes: [createAxis(xAxis, 28), createAxis(yAxis, 44)],
    series: [
      { label: xAxis.title, ...(isPercentile && { value: (_, x) => (x === null ? "--" : formatPercentile(x)) }) },
      ...lines.map(({ name }, index) => ({ label: name, stroke: createColor(`series-${index % COLOR_COUNT}`), width: 2 })),
    ],
    hooks: { drawAxes: [(plot) => drawBands(plot, bands)] },
  };
  const plot = new uPlot(options, uPlot.join(lines.map((line) => createTable(line, isLogarithmic))), container);
  addEventListener("resize", () => plot.setSize({ width: container.clientWidth, height: HEIGHT_PX }));
  matchMedia("(prefers-color-scheme: dark)").addEventListener("change", () => plot.redraw());
}

document.querySelectorAll("[data-chart]").forEach(plotChart);
