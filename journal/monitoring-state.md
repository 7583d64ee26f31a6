# One derivation of the state, and unknown as a value

The times are from a local cluster on a busy shared machine, so they are no speed claims.

## Problem

The page had its own rules in JavaScript. With one replica restarted it showed "No halt is in force" and "Open orders 0" during a kill; it
said `NOT_TRADING` when only the browser could not reach the primary; and it plotted a replay as traffic. The metrics exported a rebuilding
replica's zeros, and the rules that took the minimum over the replicas went silent. The common cause: every replica has an engine state,
and nothing said whether that state was current.

`ReplicaStatus.findCurrentEngine` now decides that for `status`, the metrics and the page. Two simpler definitions were wrong. "It is the
primary" fails because a replica is elected before it has replayed its journal. "It is caught up" fails because an overloaded primary
lags, and its alarms would then resolve.

## Who evaluates

| Option | Outcome |
|---|---|
| Correct the JavaScript | Not built: it keeps two implementations. |
| Each replica judges its group from heartbeats, and the browser merges | Not built: heartbeats lack a peer's alarms, and the merge is again a rule in JavaScript. |
| The browser posts all answers to one gateway | Not built: a gateway would parse large bodies from anyone. |
| A gateway fetches every replica's status over HTTP and runs the code of `status` | Chosen. The gateways must reach each other's `http_address`. |

[The first design](monitoring.md) rejected the last option, because its server can die and a frozen peer delays every reply. The browser
now tries the other gateways when its view is late or incomplete, and a frozen peer costs 0.8 s. After SIGSTOP of the primary that served
the page, the page showed the new primary in 2.4 and 2.5 s (two runs).

The first version started one timeout for all replicas with the request. A new process then reported even itself as unreachable, because
loading the JSON and HTTP client classes took that long. The peers' timeout now starts when the local response is ready.

## Position limits

| Option | Outcome |
|---|---|
| Keep each account's highest position use on the order path | Not built: a maximum that can fall needs a heap update per order. |
| Read every position in one task | Not built: up to a million rows between two orders. |
| Read 512 rows per duty cycle, on request | Chosen. On an idle gateway `/metrics` took 14 to 31 ms with 180,000 positions, and 13 to 39 ms with none (the first scrape, 164 ms). The effect on order latency was not measured. |

In `per-venue` only the sum over the groups means anything, and one group can offset another. Each group reports its 1,024 largest
positions and the size of the largest omitted one, so the page can state the possible error. An exact sum would need a second round that
asks every group for the same candidates.

## Halts in the state, and the order of the reasons

With a kill on each of four venues, `status` said DEGRADED with four sessions UP, because a session's state described only its connection.
The first attempt to reproduce this killed the venue processes, which already gave NOT_TRADING. `SessionState` now includes the halts of the
venue and the firm, and the engine's summary says whether the halts cover every symbol, or every permitted strategy, account and venue.

The page cut its list of reasons at eight, in the order of discovery, so eight halts hid a venue break. Each reason is now a `Problem` with a
severity and a next step, and the page collapses only the end of the sorted list. The switch over the alarm kinds has no default, so a new
kind does not compile without a next step. A session's alarm and its state were two reasons for one fault; they are one now.

## SESSION_UP and a break

A venue that restarted without its state caused a break and SESSION_UP in the same entry, and the next order was denied.

| Option | Outcome |
|---|---|
| Keep the session marked down during the break | Not built: the gateway reads that flag for takeovers, and the session is connected and sends cancels. |
| Withhold SESSION_UP until the break ends | Chosen, as the rule `SESSION_UP_AFTER_BREAK`. It needs no new column. |
| Also send SESSION_DOWN when a connected session gets a break | Chosen too, as `SESSION_DOWN_AT_BREAK`. |

## Charts and in-place updates

uPlot (50 KB, from a WebJar) replaced two SVG renderers of our own. The gateway serves it and each report embeds it, so both work offline.
The cost is that a report's charts need JavaScript.

Matching table rows by index gave a selected account name to another account when the order changed. Keys alone do not keep a selection,
because moving a node drops it. `update.js` therefore moves the other rows around the one with the selection or the focus.

## A run's verdict

A `load` run under a firm-wide halt was a green PASSED, since every request had an answer. `Verdict` now decides the exit code and every
output: FAILED if nothing was acked, and INCONCLUSIVE (exit code 0) if more requests were denied than acked. Likewise a fault that came
after the last request showed a longest wait of 0 ms; the demo and the report's list of faults now show that wait as not measured.
