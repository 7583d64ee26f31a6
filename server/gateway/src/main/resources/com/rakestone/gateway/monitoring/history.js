// What the page remembers of a group: the plotted points and the takeovers.

export const HISTORY_DURATION_MS = 120_000;
const MAX_TAKEOVER_COUNT = 6;

const sumValues = (values) => values.reduce((sum, value) => sum + value, 0);

/** Interpolates within a bucket, as Prometheus does. Returns undefined if every count is 0. */
function estimateQuantileUs(upperBoundsUs, counts, quantile) {
  let rank = quantile * sumValues(counts);
  for (const [index, count] of counts.entries()) {
    if (count > 0 && rank <= count) {
      const lowerBoundUs = upperBoundsUs[index - 1] ?? 0;
      return lowerBoundUs + (((upperBoundsUs[index] ?? lowerBoundUs) - lowerBoundUs) * rank) / count;
    }
    rank -= count;
  }
  return undefined;
}

/** Returns the rates and latencies between two totals of one series. */
function computePoint(previous, current) {
  const computeRate = (key) => (1000 * Math.max(0, current[key] - previous[key])) / (current.time_ms - previous.time_ms);
  const upperBoundsUs = current.commit_latency.upper_bounds_us;
  const counts = current.commit_latency.counts.map((count, index) => count - previous.commit_latency.counts[index]);
  return {
    ackedRate: computeRate("acked_count"),
    deniedRate: computeRate("denied_count"),
    fillRate: computeRate("fill_count"),
    medianUs: estimateQuantileUs(upperBoundsUs, counts, 0.5),
    p99Us: estimateQuantileUs(upperBoundsUs, counts, 0.99),
  };
}

export class GroupHistory {
  /** Oldest first. A point without values is a gap. */
  points = [];
  /** Newest first. They are kept after the replica that reported them stops. */
  takeovers = [];

  #previousTotals;

  addView(group, nowMs) {
    const totals = group.trading?.totals;
    const isSameSeries = totals !== undefined && totals.series_id === this.#previousTotals?.series_id;
    // Two polls can return the same cached sample.
    if (!isSameSeries || totals.time_ms > this.#previousTotals.time_ms) {
      const values = isSameSeries ? computePoint(this.#previousTotals, totals) : {};
      this.points.push({ timeMs: nowMs, epoch: totals?.epoch ?? this.points.at(-1)?.epoch, ...values });
      this.#previousTotals = totals;
    }
    this.points = this.points.filter((point) => nowMs - point.timeMs < HISTORY_DURATION_MS);
    for (const { replica_id: replicaId, details } of group.replicas) {
      details?.takeovers.forEach((takeover) => this.#addTakeover({ ...takeover, replicaId }));
    }
  }

  removeRestrictedData() {
    this.takeovers.forEach((takeover) => (takeover.reason = ""));
  }

  #addTakeover(takeover) {
    this.takeovers = [takeover, ...this.takeovers.filter((other) => other.epoch !== takeover.epoch)]
      .sort((first, second) => second.epoch - first.epoch)
      .slice(0, MAX_TAKEOVER_COUNT);
  }
}
