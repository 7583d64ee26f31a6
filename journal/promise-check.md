# An independent check of the promises

## Problem

The checker, the generator and the simulator were written together with the gateway, so they could share its assumptions. No test had
used a real network or a real power loss.

## Method

A model that had written none of the code wrote a second history checker and a second workload generator in Python, from the
specification and the docs. They are not in the repository. The checker also demands that each limit denial is justified, and
recomputes the report's counts, latencies and waits.

The workloads had 25 skewed strategies with increasing, decreasing, permuted and random IDs; chains of up to 11 replaces; cancels in
the microsecond of their order; targets that were denied replaces; retries and conflicts up to 20 s late; overflowing values; and an
account at each limit. They ran at 2,500 to 5,000 requests/s with every fault action of a fault file, singly and overlapping. The
host was shared, with a load average of 20 to 220, so these runs test safety and say little about waits.

Five more runs used separate machines. [docs/testing.md](../docs/testing.md#separate-machines) has their waits.

## Findings

No run lost a request or a fill, sent an ID twice, exceeded a limit, skipped a sequence or changed an outcome.

| Finding | Change | Result |
|---|---|---|
| With a one-way partition from the primary to the strategies, the primary heard them until TCP stalled. The wait was 931 ms. | The client sends nothing to a replica that has been silent for 200 ms. | 770 and 836 ms |
| Low disk space on the primary alone denied 2,248 orders with `CAPACITY` before the handover, at 20,000 requests/s. | Low space is journaled only after about one second. | No denial in the simulator; not repeated on separate machines |
| From reading the code: a venue fault directly after a handover waits for the whole 1 s hold-down. | The hold-down is 500 ms. | The second handover ends within 520 ms in simulated time. |
| In `venue.csv`, a cancel or replace of an ended order had no account, symbol or side: 5,254 of 12,849 arrivals. | The export adds them from the order's earlier rows. | None missing |
| A second `load` on one cluster reported 60 `SEQUENCE` violations, because its recording did not start at sequence 1. | `partial_day` in `history.json` | Checks that need the whole day are listed as skipped. |
| On JDK 25, the first archive printed four native-access warnings. | A JVM option | |

The one-way partition is still the closest to the limit. Its steps are 200 ms of client silence, 250 to 300 ms until the primary counts
the strategies as unresponsive, the 200 ms handover delay, and the takeover.

## Wrong guesses

- The second checker reported 10 replaces acked for finished orders. It had ended an order when its live version was filled, but a
  pending larger replace keeps the order open and reserved. The checker was corrected, which made its exposure bound stricter.
- It also reported 11 `ALLOCATION_UNAVAILABLE` denials in the `per-venue` layout. The design permits them while a group is unreachable,
  so it now accepts them, but only within a second of a fault.
- The first fault plan assumed that the primary alternates between replicas 0 and 1. Replica 2 won, so six partitions hit only standbys.
  Later plans transferred the primary before each fault.
- A standby's slow disk seemed to slow the group: up to 313 ms at 50,000 requests/s, in a period with snapshots. At 20,000 requests/s
  before any snapshot, no wait exceeded 80 ms. The likely cause is that a commit then needs both other disks, and so sees their delays.

## Unexplained

- At 200,000 requests/s on separate machines, waits reached 1.9 s five seconds after a replica had rejoined. A run without faults
  reached 0.8 s at the same point, with 11 to 21% idle CPU on the primary's host. Its mean commit latency was 28 ms, at which the window
  of 16,384 entries allows about 590,000 entries/s, and the load needed 415,000. It was later traced to the packet rate: see
  [write-pacing.md](write-pacing.md).
- In one run at a load average near 100, a strategy process ended with an empty log, and `bench` exited with 3. The same workload
  passed on a later build. The error now includes the process's exit code.
