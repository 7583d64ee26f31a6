// Renders one group.

import { createChart } from "./chart.js";
import {
  NO_VALUE,
  createBadge,
  createElement,
  createNote,
  createPanel,
  createTable,
  formatCompact,
  formatDuration,
  formatGibibytes,
  formatInteger,
} from "./elements.js";
import { computeFirmLimitUses } from "./model.js";

const NOTIONAL_SCALE = 10_000;
const WARNING_RATIO = 0.8;
const MAX_REASON_COUNT = 8;

function createFigures(group) {
  const point = (group.findPrimaryView() && group.points.at(-1)) ?? {};
  const figures = [
    ["acked-rate", "Acked / s", point.ackedRate, formatInteger],
    ["denied-rate", "Denied / s", point.deniedRate, formatInteger],
    ["fill-rate", "Fills / s", point.fillRate, formatInteger],
    ["open-orders", "Open orders", group.findLatestView()?.engine.open_order_count, formatInteger],
    ["median", "Commit p50", point.medianUs, formatDuration],
    ["p99", "Commit p99", point.p99Us, formatDuration],
  ];
  return figures.map(([className, title, value, formatValue]) => {
    const text = value === undefined ? NO_VALUE : formatValue(value);
    return createPanel(`figure ${className}`, title, createElement("strong", "", text));
  });
}

function createReplicaTable(group) {
  const peers = group.findPrimaryView()?.replication.peers ?? [];
  const rows = group.replicas.map(({ id, origin, view }) => {
    const link = Object.assign(createElement("a", "", new URL(origin).host), { href: origin });
    if (!view) {
      return [id, link, createBadge("UNREACHABLE")];
    }
    const peer = peers.find((candidate) => candidate.replica_id === id && candidate.role !== "UNREACHABLE");
    return [
      id,
      link,
      createElement("div", "", createBadge(view.role), createElement("div", "text", view.restricted?.detail ?? "")),
      view.epoch,
      formatInteger(view.journal.applied_index),
      peer && formatInteger(peer.lag_entries),
      formatGibibytes(view.free_disk_bytes),
    ];
  });
  return createTable(["ID", "Address", "Role", "#Epoch", "#Applied index", "#Lag", "#Free disk"], rows);
}

function createSessionTable(group) {
  const rows = (group.findLatestView()?.engine.sessions ?? []).map((session) => {
    const findConnection = (view) => view?.connections.find((other) => other.session_id === session.session_id);
    const connectedCount = group.replicas.filter(({ view }) => findConnection(view)?.is_connected).length;
    const connectionState = findConnection(group.findPrimaryView())?.is_trading ? "UP" : "DOWN";
    return [
      session.session_id,
      session.venue,
      createBadge(session.has_break ? "BREAK" : connectionState),
      `${connectedCount} of ${group.replicas.length}`,
      formatInteger(session.unanswered_count),
      formatInteger(session.last_report_sequence),
    ];
  });
  return createTable(["ID", "Venue", "State", "#Replicas connected", "#Unanswered", "#Reports"], rows);
}

function createMeter(ratio) {
  const severity = ratio >= 1 ? "critical" : ratio >= WARNING_RATIO ? "warning" : "accent";
  const bar = Object.assign(createElement("progress", severity), { value: ratio });
  return createElement("span", "meter", bar, `${(100 * ratio).toFixed(1)}%`);
}

function createLimitTable(view, allGroups) {
  const restricted = view?.restricted;
  if (!restricted) {
    return [createNote(view ? "Enter the view key to see accounts." : NO_VALUE)];
  }
  const formatNotional = (amount) => (amount < 0 ? NO_VALUE : formatCompact(amount / NOTIONAL_SCALE));
  const isShared = view.engine.allocations.peers.length > 0;
  const groupCount = allGroups.filter((group) => group.findLatestView()?.restricted).length;
  const scope = isShared ? `, summed over ${groupCount} of ${allGroups.length} groups` : "";
  const uses = isShared ? computeFirmLimitUses(allGroups) : restricted.limit_uses;
  const rows = uses.map(({ exposure, notional_ratio, rate_ratio }) => [
    createElement("span", "", exposure.account, " ", exposure.is_over_limit ? createBadge("OVER") : ""),
    formatNotional(exposure.working_notional),
    formatNotional(exposure.filled_notional),
    formatNotional(exposure.max_gross_notional),
    createMeter(notional_ratio),
    createMeter(rate_ratio),
  ]);
  return [
    createTable(["Account", "#Working", "#Filled", "#Limit", "Gross notional", "Order rate"], rows),
    createNote(`The ${rows.length} of ${restricted.account_count} accounts that are closest to a limit${scope}.`),
  ];
}

function createHaltTable(view) {
  if (!view?.engine.halts.length) {
    return createNote(view ? "No halt is in force." : NO_VALUE);
  }
  const createTypeBadge = (halt) => createBadge(halt.is_kill ? "KILL" : "HALT");
  if (!view.restricted) {
    const publicRows = view.engine.halts.map((halt) => [createTypeBadge(halt), halt.scope]);
    return createTable(["Type", "Scope"], publicRows);
  }
  const rows = view.restricted.halts.map((halt) => {
    const { scope, id, name } = halt.target;
    const venue = scope === "VENUE" && view.engine.sessions.find((session) => session.venue_id === id)?.venue;
    const { author, reason } = halt.attribution;
    return [
      createTypeBadge(halt),
      scope,
      venue || name || id || NO_VALUE,
      author,
      createElement("div", "text", reason),
    ];
  });
  return createTable(["Type", "Scope", "Target", "Author", "Reason"], rows);
}

function createTakeoverTable(takeovers) {
  const rows = takeovers.map((takeover) => {
    const stepsUs = [takeover.detection_us, takeover.election_us, takeover.epoch_start_us, takeover.reconciliation_us];
    return [
      new Date(takeover.wall_clock_time_ns / 1e6).toISOString().slice(0, 19).replace("T", " "),
      takeover.epoch,
      takeover.replicaId,
      ...stepsUs.map(formatDuration),
      createElement("strong", "", formatDuration(stepsUs.reduce((sum, stepUs) => sum + stepUs))),
      formatInteger(takeover.in_doubt_count),
      formatInteger(takeover.resent_count),
      createElement("div", "text", takeover.reason || NO_VALUE),
    ];
  });
  const stepHeadings = ["#Detection", "#Election", "#Epoch start", "#Reconciliation", "#Total"];
  return createTable(["Time (UTC)", "#Epoch", "#Replica", ...stepHeadings, "#In doubt", "#Resent", "Reason"], rows);
}

function createHeading(group) {
  const engine = group.findLatestView()?.engine;
  const day = String(engine?.trading_day).replace(/(\d{4})(\d\d)(\d\d)/, "$1-$2-$3");
  const description = engine?.trading_day ? `Trading day ${day}, ${engine.day_state.toLowerCase()}` : "";
  const badge = createBadge(group.getState());
  return createElement("h2", "", `Group ${group.id}`, badge, createElement("span", "muted", description));
}

function createReasonList(reasons) {
  const hiddenCount = reasons.length - MAX_REASON_COUNT;
  const lines = hiddenCount > 0 ? [...reasons.slice(0, MAX_REASON_COUNT), `and ${hiddenCount} more`] : reasons;
  return createElement("ul", "reasons", ...lines.map((line) => createElement("li", "", line)));
}

export function renderGroup(group, allGroups, nowMs) {
  const view = group.findLatestView();
  const rateLabels = { ackedRate: "acked", deniedRate: "denied", fillRate: "fills" };
  const latencyLabels = { medianUs: "p50", p99Us: "p99" };
  return createElement(
    "article",
    `group group-${group.id}`,
    createHeading(group),
    createReasonList(group.listReasons()),
    ...createFigures(group),
    createPanel("rates", "Rate per second", ...createChart(group.points, rateLabels, formatCompact, nowMs)),
    createPanel("latency", "Commit latency", ...createChart(group.points, latencyLabels, formatDuration, nowMs)),
    createPanel("replicas", "Replicas", createReplicaTable(group)),
    createPanel("sessions", "Venue sessions", createSessionTable(group)),
    createPanel("limits", "Limit use", ...createLimitTable(view, allGroups)),
    createPanel("halts", "Halts", createHaltTable(view)),
    createPanel("takeovers", "Recent takeovers", createTakeoverTable(group.takeovers)),
  );
}
