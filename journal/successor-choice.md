# Which replica becomes the primary

## A successor that cannot reach a FIX venue

A FIX venue permits one logon, so a standby only probes it, once a second with a timeout of 500 ms. For 1.5 s after a partition it therefore still reports the venue. If it
took over in that time, it kept the venue for another 3 s, by the rule that a primary is the last to lose one. With five voters, the partition and the primary's loss are both within the promise.

| Option | Assessment |
|---|---|
| Probe more often | Ten connections a second from each standby, for each session. Venues object to fewer. |
| The target probes before it campaigns | Not built. It avoids the first handover, but adds a round trip to the venue to every planned one, and does nothing after a crash. |
| Every standby probes at each takeover | Not built. The probes would meet the new primary's Logon, at a port that may accept one connection. |
| **A new primary loses the venue after 150 ms without a connection** | Built. Alone, it moves the role to standbys whose results are as old. |
| **A standby probes again when it reaches more than its primary, and does not count its FIX venues until they answer** | Built. A healthy takeover causes no probe. |

Simulated time from the takeover to the venue's acceptance of an order, in `PartitionedSuccessorScenarioTest`:

| Case | Before | After |
|---|---|---|
| A clean stop, and the successor is partitioned | 2.97 s | 0.50 s |
| A crash, and the successor is partitioned | 2.97 s | 0.36 s |
| A clean stop, and three of four standbys are partitioned | 2.97 s | 0.50 s |

The 0.5 s are the hold-down after a handover. A venue that no replica reaches causes no second handover. The first one can still go to a partitioned replica.

## A primary near the venues

After a site's outage the role stayed at the distant site, where a request took 43 ms. That is below the 100 ms from which [a slow primary](slow-primary.md) hands over.

| Question | Option | Assessment |
|---|---|---|
| What is near | The measured round trip to a quorum | The heartbeats resolve only 6 to 20 ms, and it ignores the venues and strategies. |
| | Connect times to the venues, with hysteresis | A standby has one sample a second, and venues at different sites need weights that only the operator knows. It would also move the role, and cancel orders, in groups that never asked for it. |
| | A `site` for each replica and venue | More configuration for the same order. |
| | **A priority for each voter** | One key, and equal by default. |
| Whose file counts | The primary's | Two files that differ during an edit would pass the role back and forth. |
| | **Each replica's own, sent in its heartbeats** | All replicas see one order. |
| A preferred host whose fault shows only on a primary | A fixed delay | A failover pair every 10 s. |
| | A backoff on that host | A crash loop clears it. |
| | **A backoff on the others, which count its short epochs** | At most nine doublings, to 85 minutes. |

**Wrong guess:** that ranking the due standbys was enough. When two returned together, the lower priority was due a millisecond earlier, and the role moved twice. A standby now waits for a fit one with a higher priority.

A fifth of the simulator's seeds have random priorities, with a delay of 1 s.

## A winner that still replays

A restarted replica acknowledges entries long before it has applied them. If the primary then fails, it can be the only one with a committed entry, and so must win the election.

| Option | Assessment |
|---|---|
| It acknowledges nothing until it has caught up | Every commit then depends on the other standby for the whole replay. |
| The other standby copies the missing entries before it campaigns | A second way to extend a journal, outside any epoch. |
| **It hands over as soon as the other standby has its entries** | A primary already sends them. It only waited 200 ms, as for a condition that may pass. |

In `LagTest`, the time from the first election to the second fell from 203 ms to under 30 ms. It still costs an epoch.

## One probe for each address

With 512 sessions, each standby opened 512 connections a second. The sessions of one venue thread now copy the results of the first one that probes their address, so the
count is at most the addresses times the threads. One probe for the whole process would need a handoff between threads, for a factor of two to four. A session that moves to a backup
address does so through a failed probe of its own, so no logon's choice of address depends on another session's.
