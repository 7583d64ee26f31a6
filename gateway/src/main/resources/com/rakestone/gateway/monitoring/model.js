// The state of one group, merged from the views that its replicas return.

export const HISTORY_DURATION_MS = 120_000;
const MAX_TAKEOVER_COUNT = 6;
const MAX_ACCOUNT_COUNT = 10;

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

/** Returns the rates and latencies between two views of one primary. */
function computePoint(previous, current) {
  const seconds = (current.sample_time_ms - previous.sample_time_ms) / 1000;
  // The counters restart with each trading day.
  const computeRate = (getCount) =>
    Math.max(0, getCount(current.engine.counters) - getCount(previous.engine.counters)) / seconds;
  const upperBoundsUs = current.commit_latency.upper_bounds_us;
  const counts = current.commit_latency.counts.map((count, index) => count - previous.commit_latency.counts[index]);
  return {
    ackedRate: computeRate((counters) => counters.acked_count),
    deniedRate: computeRate((counters) => sumValues(Object.values(counters.denied_counts))),
    fillRate: computeRate((counters) => counters.fill_count),
    medianUs: estimateQuantileUs(upperBoundsUs, counts, 0.5),
    p99Us: estimateQuantileUs(upperBoundsUs, counts, 0.99),
  };
}

function listReplicaProblems({ id, view }) {
  if (!view) {
    return [`replica ${id} is unreachable from this browser`];
  }
  return [
    !view.replication.is_caught_up && `replica ${id} is not caught up`,
    view.is_disk_space_low && `replica ${id} is low on disk space`,
    view.replication.peers.some((peer) => peer.has_digest_mismatch) && `replica ${id} reports a digest mismatch`,
  ].filter(Boolean);
}

function listPublicReasons({ engine }) {
  return [
    engine.day_state !== "OPEN" && `the trading day is ${engine.day_state}`,
    engine.halts.length > 0 && `halts in force: ${engine.halts.length}`,
    engine.allocations.peers.some((peer) => peer.has_pending_cut) && "a limit cut is PENDING",
    ...engine.alarms.map((kind) => `alarm ${kind}`),
  ].filter(Boolean);
}

function sumLimitUses(uses) {
  const sumField = (getValue) => sumValues(uses.map(getValue));
  return {
    exposure: {
      ...uses[0].exposure,
      working_notional: sumField((use) => use.exposure.working_notional),
      filled_notional: sumField((use) => use.exposure.filled_notional),
      is_over_limit: uses.some((use) => use.exposure.is_over_limit),
    },
    notional_ratio: sumField((use) => use.notional_ratio),
    rate_ratio: sumField((use) => use.rate_ratio),
  };
}

/** Sums each account's use over `groups`, and returns the accounts that are closest to a limit. */
export function computeFirmLimitUses(groups) {
  const usesByAccount = new Map();
  for (const use of groups.flatMap((group) => group.findLatestView()?.restricted?.limit_uses ?? [])) {
    usesByAccount.set(use.exposure.account, [...(usesByAccount.get(use.exposure.account) ?? []), use]);
  }
  const getRatio = (use) => Math.max(use.notional_ratio, use.rate_ratio);
  const compareUses = (first, second) =>
    second.exposure.is_over_limit - first.exposure.is_over_limit || getRatio(second) - getRatio(first);
  return [...usesByAccount.values()].map(sumLimitUses).sort(compareUses).slice(0, MAX_ACCOUNT_COUNT);
}

export class Group {
  /** Each has `id`, `origin` and `view`, which is null while the replica does not answer. */
  replicas = [];
  /** Oldest first. A point without values is a gap. */
  points = [];
  /** Newest first. They are kept after the replica that reported them stops. */
  takeovers = [];

  constructor(id) {
    this.id = id;
  }

  /** Returns the view of the primary with the highest epoch, since a deposed one may not know that yet. */
  findPrimaryView() {
    return this.#listViews().find((view) => view.role === "PRIMARY");
  }

  /** Standbys hold the same orders, limits and halts, so these stay visible without a primary. */
  findLatestView() {
    return this.findPrimaryView() ?? this.#listViews()[0];
  }

  getState() {
    if (!this.findLatestView()) {
      return "UNREACHABLE";
    }
    const state = this.findPrimaryView()?.state ?? "NOT_TRADING";
    return state === "TRADING" && this.listReasons().length > 0 ? "DEGRADED" : state;
  }

  listReasons() {
    const primary = this.findPrimaryView();
    const reasons = primary ? (primary.restricted?.reasons ?? listPublicReasons(primary)) : ["no primary answers"];
    return [...reasons, ...this.replicas.flatMap(listReplicaProblems)];
  }

  updateReplica(replica, view, nowMs) {
    const previous = replica.view;
    replica.view = view;
    view?.replication.takeovers.forEach((takeover) => this.#addTakeover({ ...takeover, replicaId: replica.id }));
    if (view === this.findPrimaryView() && view.sample_time_ms !== previous?.sample_time_ms) {
      const values = previous?.epoch === view.epoch ? computePoint(previous, view) : {};
      this.points.push({ timeMs: nowMs, epoch: view.epoch, ...values });
    }
    this.points = this.points.filter((point) => nowMs - point.timeMs < HISTORY_DURATION_MS);
  }

  removeRestrictedData() {
    this.#listViews().forEach((view) => (view.restricted = null));
    this.takeovers.forEach((takeover) => (takeover.reason = ""));
  }

  #listViews() {
    return this.replicas
      .map((replica) => replica.view)
      .filter(Boolean)
      .sort((first, second) => second.epoch - first.epoch);
  }

  #addTakeover(takeover) {
    this.takeovers = [takeover, ...this.takeovers.filter((other) => other.epoch !== takeover.epoch)]
      .sort((first, second) => second.epoch - first.epoch)
      .slice(0, MAX_TAKEOVER_COUNT);
  }
}
