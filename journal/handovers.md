# Handovers in a busy group

## Problem

After a restart of all three replicas, the primary [changed five times in 5 s](promise-check.md#the-failed-run), three times voluntarily. Clients resent
their backlog each time. Reading `Handover` showed two comparisons that favour any standby:

- A standby does no ID lookups and reads no events for strategies. So it reports no impairment, however cold its JVM or busy its host.
- Lag was compared as a flag. A primary at 700 ms handed over to a standby at 475 ms.

The log record named four possible impairments, so that run's is unknown. It now names one.

## Options

| Option | Assessment |
|---|---|
| A longer hold-down after each takeover | Not built. It also delays the handover for a second, real fault. |
| A standby counts as impaired for 5 s after it lagged | Not built. A primary with a stalled thread would stay for those 5 s. |
| **An impairment must last 500 ms if the standby's mean lag is at least 25 ms** | Built. The mean includes a replay and the replication thread's own stalls, and is already in the heartbeat. It takes about 5 s to decay after a replay of 2 s. A real stall in that time costs up to 450 ms more. |
| **A lagging primary needs a standby with a significantly lower lag** | Built, with the factor of 1.5 that elections use. |
| The longest failure timeout after a restart | Not built. In the one silence that was examined, the timeout had already adapted to 200 ms, and the primary answered the vote request 300 ms after that. |

`BusyGroupHandoverTest` covers both rules in simulated time.
