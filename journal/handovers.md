# Handovers in a busy group

## Problem

After a restart of all three replicas, the primary [changed five times in 5 s](promise-check.md#the-failed-run), three times voluntarily. Clients resent
their backlog each time. Reading `Handover` showed two comparisons that favour any standby:

- A standby does no ID lookups and reads no events for strategies. So it reports no impairment, however cold its JVM or busy its host.
- Lag is compared as a flag, so a primary just above the limit can hand over to a standby just below it.

The log record named four possible impairments, so that run's is unknown. It now names one.

## Options

| Option | Assessment |
|---|---|
| A longer hold-down after each takeover | Not built. It also delays the handover for a second, real fault. |
| A standby counts as impaired for 5 s after it lagged | Not built. A primary with a stalled thread would stay for those 5 s. |
| **An impairment must last 500 ms if the standby's mean lag is at least 25 ms** | Built. The mean includes a replay and the replication thread's own stalls, and is already in the heartbeat. It takes about 5 s to decay after a replay of 2 s. A real stall in that time costs up to 450 ms more. |
| A lagging primary needs a standby whose lag is lower by the elections' factor of 1.5 | Built and reverted, because its test also passed without it. While both lags grow, it only moves the standby's limit from 500 to about 470 ms. Constant lags were not tested. |
| The longest failure timeout after a restart | Not built. In the one silence that was examined, the timeout had already adapted to 200 ms, and the primary answered the vote request 300 ms after that. |

`BusyGroupHandoverTest` covers the delay in simulated time. Two of its three cases fail without it. *Both rules* below includes the reverted one.

## Every run

`bench --rate 20000` with every process on four vCPUs of a shared machine, and `KILL_ALL` at 2 s for 1 s. About 100,000 requests were pending in the first run.
The last four runs alternated, with `--set gateway.threads=pipelined`, beside another load test.

| Build | Changes of primary after the restart's first election | Violations of the one-second limit |
|---|---|---|
| 8d141e1c, one order-path thread | One, for silence | 13,482 |
| 8d141e1c | None | 0 |
| With both rules | None | 0 |
| 8d141e1c | None | 271 |
| With both rules | One, for silence. Before the kill, a lagging primary handed over. | 9,734 |

**No run reproduced the voluntary handovers after a restart, so none shows a gain.** The saturated group and the FIX runs were not repeated.

**Wrong guess: the handovers are needed for the breach.** It occurs without any change of primary. In the first run, each gateway's C2 compiler used 53 to 60% of a CPU,
and the primary's order path was 95% busy with 16% of one. Not tried: a lower priority for the compiler threads, and no warm-up on a standby until the backlog has cleared.

Lag alone is no longer a reason for a handover: see [a slow primary](slow-primary.md).
