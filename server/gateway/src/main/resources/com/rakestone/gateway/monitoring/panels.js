// Renders one group. A null value in its view is unknown.

import { createChartContainer, updateChart } from "./chart.js";
import {
  NO_VALUE,
  createBadge,
  createElement,
  createLink,
  createNote,
  createPanel,
  createTable,
  formatCompact,
  formatDuration,
  formatGibibytes,
  formatInteger,
  formatPercent,
  formatTime,
  setKey,
} from "./elements.js";

const NOTIONAL_SCALE = 10_000;
const NO_LIMIT = 2 ** 63;
const WARNING_RATIO = 0.8;
const MAX_EXPANDED_PROBLEM_COUNT = 6;
const MAX_EXPANDED_SESSION_COUNT = 8;
const UNKNOWN_STATE_TEXT = "Unknown: no replica that answers has the group's current state.";
const LIMIT_HEADINGS = {
  OPEN_NOTIONAL: "Open notional",
  GROSS_NOTIONAL: "Gross notional",
  LONG_POSITION: "Long position",
  SHORT_POSITION: "Short position",
  ORDER_RATE: "Order rate",
};

const RATE_CHART = {
  formatValue: formatCompact,
  series: [
    { key: "ackedRate", label: "acked", color: "accent" },
    { key: "deniedRate", label: "denied", color: "critical" },
    { key: "fillRate", label: "fills", color: "normal" },
  ],
};
const LATENCY_CHART = {
  formatValue: formatDuration,
  series: [
    { key: "medianUs", label: "p50", color: "accent" },
    { key: "p99Us", label: "p99", color: "warning" },
  ],
};

function createFigures(trading, history) {
  const point = history.points.at(-1) ?? {};
  const figures = [
    ["acked-rate", "Acked / s", point.ackedRate, formatInteger],
    ["denied-rate", "Denied / s", point.deniedRate, formatInteger],
    ["fill-rate", "Fills / s", point.fillRate, formatInteger],
    ["open-orders", "Open orders", trading?.open_order_count, formatInteger],
    ["median", "Commit p50", point.medianUs, formatDuration],
    ["p99", "Commit p99", point.p99Us, formatDuration],
  ];
  return figures.map(([className, title, value, formatValue]) => {
    const text = value === undefined ? NO_VALUE : formatValue(value);
    return createPanel(`figure ${className}`, title, createElement("strong", "", text));
  });
}

function createReplicaTable(group, cluster) {
  const rows = group.replicas.map(({ replica_id: id, role, details }) => {
    const { origin } = cluster.replicas.find((other) => other.group_id === group.group_id && other.replica_id === id);
    const roleCell = createElement("div", "", createBadge(role), createElement("div", "text", details?.detail ?? ""));
    const detailCells = details && [
      details.epoch,
      formatInteger(details.applied_index),
      details.lag_ms === null ? NO_VALUE : `${formatInteger(details.lag_ms)} ms`,
      createElement("span", "", `${formatGibibytes(details.free_disk_bytes)} `, details.is_disk_space_low ? createBadge("LOW") : ""),
    ];
    return { key: id, cells: [id, createLink(origin, new URL(origin).host), roleCell, ...(detailCells ?? [])] };
  });
  return createTable(["ID", "Address", "Role", "#Epoch", "#Applied index", "#Lag", "#Free disk"], rows);
}

function createSessionTable(group, sessions) {
  const rows = sessions.map((session) => ({
    key: session.session_id,
    cells: [
      session.session_id,
      session.venue,
      createBadge(session.state),
      `${session.connected_count} of ${group.replicas.length}`,
      formatInteger(session.unanswered_count),
      formatInteger(session.report_count),
    ],
  }));
  return createTable(["ID", "Venue", "State", "#Connected", "#Unanswered", "#Reports"], rows);
}

function createVenueTable(sessions) {
  const rows = [...new Set(sessions.map((session) => session.venue))].map((venue) => {
    const members = sessions.filter((session) => session.venue === venue);
    const states = [...new Set(members.map((session) => session.state))].sort().map((state) => {
      const count = members.filter((session) => session.state === state).length;
      return setKey(createElement("span", "", `${count} `, createBadge(state), " "), state);
    });
    const sumField = (name) => formatInteger(members.reduce((sum, session) => sum + session[name], 0));
    return { key: venue, cells: [venue, createElement("div", "", ...states), sumField("unanswered_count"), sumField("report_count")] };
  });
  return createTable(["Venue", "Sessions", "#Unanswered", "#Reports"], rows);
}

/** Many sessions are summed by venue. Their rows are built only while the list is open, and those that are not up come first. */
function createSessionViews(group) {
  const sessions = group.trading?.sessions;
  if (!sessions || sessions.length <= MAX_EXPANDED_SESSION_COUNT) {
    return [sessions ? createSessionTable(group, sessions) : createNote(UNKNOWN_STATE_TEXT)];
  }
  const id = `group-${group.group_id}-sessions`;
  const ranked = [...sessions].sort((first, second) => (first.state === "UP") - (second.state === "UP"));
  const list = document.getElementById(id)?.open ? [createElement("div", "scrolling", createSessionTable(group, ranked))] : [];
  const details = createElement("details", "", createElement("summary", "", `All ${sessions.length} sessions`), ...list);
  return [createVenueTable(sessions), Object.assign(details, { id })];
}

function createMeter({ ratio, symbol }) {
  const severity = ratio >= 1 ? "critical" : ratio >= WARNING_RATIO ? "warning" : "accent";
  const symbolLabel = setKey(createElement("span", "", symbol), symbol);
  const bar = Object.assign(createElement("progress", severity), { value: ratio });
  return createElement("span", "meter", bar, createElement("span", "", `${formatPercent(ratio)} `, symbolLabel));
}

function describeLimits(limits) {
  const knownCount = limits.group_count - limits.unknown_group_ids.length;
  const scope = limits.group_count > 1 ? `, summed over ${knownCount} of ${limits.group_count} groups` : "";
  const error = limits.max_position_error;
  const accuracy = error > 0 ? ` Omitted positions can change a position's use by up to ${formatPercent(error)}.` : "";
  return `The ${limits.rows.length} of ${limits.account_count} accounts that are closest to a limit${scope}.${accuracy}`;
}

function createLimitTable({ trading, limits }, hasViewKey) {
  if (!hasViewKey) {
    return [createNote("Enter the view key to see accounts.")];
  }
  if (!limits) {
    return [createNote(trading ? "Unknown: the positions have not been read yet." : UNKNOWN_STATE_TEXT)];
  }
  const formatNotional = (amount) => (amount < 0 || amount >= NO_LIMIT ? NO_VALUE : formatCompact(amount / NOTIONAL_SCALE));
  const rows = limits.rows.map((row) => ({
    key: row.account,
    cells: [
      createElement("span", "", row.account, " ", row.is_over_limit ? createBadge("OVER") : ""),
      ...[row.working_notional, row.filled_notional, row.max_gross_notional].map(formatNotional),
      ...Object.keys(LIMIT_HEADINGS).map((kind) => createMeter(row.uses.find((use) => use.kind === kind))),
    ],
  }));
  return [
    ...limits.unknown_group_ids.map((id) => createElement("p", "critical", `Incomplete: the use of group ${id} is unknown.`)),
    createTable(["Account", "#Working", "#Filled", "#Gross limit", ...Object.values(LIMIT_HEADINGS)], rows),
    createNote(describeLimits(limits)),
  ];
}

function createHaltTable(trading, hasViewKey) {
  if (!trading?.halts.length) {
    return createNote(trading ? "No halt is in force." : UNKNOWN_STATE_TEXT);
  }
  const rows = trading.halts.map((halt) => ({
    key: `${halt.scope} ${halt.target}`,
    cells: [
      createBadge(halt.is_kill ? "KILL" : "HALT"),
      halt.scope,
      halt.target || NO_VALUE,
      halt.key || NO_VALUE,
      halt.author,
      createElement("div", "text", halt.reason || NO_VALUE),
    ],
  }));
  return createTable(["Type", "Scope", "Target", ...(hasViewKey ? ["Key", "Author", "Reason"] : [])], rows);
}

function createTakeoverTable(takeovers) {
  if (!takeovers.length) {
    return createNote("No replica that answered has reported a takeover.");
  }
  const rows = takeovers.map((takeover) => {
    const stepsUs = [takeover.detection_us, takeover.election_us, takeover.epoch_start_us, takeover.reconciliation_us];
    const cells = [
      formatTime(new Date(takeover.wall_clock_time_ns / 1e6)),
      takeover.epoch,
      takeover.replicaId,
      ...stepsUs.map(formatDuration),
      createElement("strong", "", formatDuration(stepsUs.reduce((sum, stepUs) => sum + stepUs))),
      formatInteger(takeover.in_doubt_count),
      formatInteger(takeover.resent_count),
      createElement("div", "text", takeover.reason || NO_VALUE),
    ];
    return { key: takeover.epoch, cells };
  });
  const stepHeadings = ["#Detection", "#Election", "#Epoch start", "#Reconciliation", "#Total"];
  return createTable(["Time (UTC)", "#Epoch", "#Replica", ...stepHeadings, "#In doubt", "#Resent", "Reason"], rows);
}

function createHeading({ group_id: id, state, trading }) {
  const day = String(trading?.trading_day).replace(/(\d{4})(\d\d)(\d\d)/, "$1-$2-$3");
  const description = trading?.trading_day ? `Trading day ${day}, ${trading.day_state.toLowerCase()}` : "";
  return createElement("h2", "", `Group ${id}`, createBadge(state), createElement("span", "muted", description));
}

function createProblemItem({ severity, description, next_step: nextStep }) {
  const text = createElement("div", "", description, createElement("div", "muted", "Next: ", createElement("code", "", nextStep)));
  return setKey(createElement("li", "", createBadge(severity), text), description);
}

/** `problems` has the most severe first, so the collapsed ones are the least severe. */
function createProblemList(problems) {
  const items = problems.map(createProblemItem);
  const collapsed = items.splice(MAX_EXPANDED_PROBLEM_COUNT);
  const label = createElement("summary", "", `${collapsed.length} more`);
  const details = collapsed.length ? [createElement("details", "", label, createElement("ul", "", ...collapsed))] : [];
  return createElement("div", "problems", ...(items.length ? [createElement("ul", "", ...items)] : []), ...details);
}

/** Call this once the result of `renderGroup` is in the document. */
export function updateGroupCharts(groupId, history, nowMs) {
  updateChart(`group-${groupId}-rates`, RATE_CHART, history.points, nowMs);
  updateChart(`group-${groupId}-latency`, LATENCY_CHART, history.points, nowMs);
}

export function renderGroup(group, history, { cluster, hasViewKey }) {
  const id = `group-${group.group_id}`;
  const article = createElement(
    "article",
    `group ${id}`,
    createHeading(group),
    createProblemList(group.problems),
    ...createFigures(group.trading, history),
    createPanel("rates", "Rate per second", createChartContainer(`${id}-rates`)),
    createPanel("latency", "Commit latency", createChartContainer(`${id}-latency`)),
    createPanel("replicas", "Replicas", createReplicaTable(group, cluster)),
    createPanel("sessions", "Venue sessions", ...createSessionViews(group)),
    createPanel("limits", "Limit use", ...createLimitTable(group, hasViewKey)),
    createPanel("halts", "Halts", createHaltTable(group.trading, hasViewKey)),
    createPanel("takeovers", "Recent takeovers", createTakeoverTable(history.takeovers)),
  );
  return Object.assign(article, { id });
}
