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
