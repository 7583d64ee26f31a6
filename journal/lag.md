# Measuring a replica's lag

## Problem

Under a flood of retries, a failover took 6 to 12 s while every replica reported that it was caught up. Lag was a count of entries: 131,072
for `/readyz` and handovers, and 500,000 for `status`. The first count also ended at the engine stage's input queue. A count says nothing
about time when entries are slow.

## Options

Decided by reasoning; only the last was built.

| Definition | Fault |
|---|---|
| Journal time of the last committed entry minus that of the last applied one | After an idle hour, one unapplied entry is an hour of lag. A stuck engine in an idle group has a constant lag. |
| Local time since the replica last had nothing to apply | Unknown after a restart. Under steady load, a healthy replica always has something to apply. |
| The primary's journal time at that moment | Journal time restarts from the last entry when the primary does, so it can fall below a time that a standby has recorded. |
| **The lower of the applied entry's age and that local time** | Each is an upper bound, and one of them is tight in each case above. |

The limit is 500 ms, half of the failover budget. The sequencer samples the engine stage's position once per heartbeat interval, so the
order path pays two stores per duty cycle.

With 100,000 requests/s on a shared machine, `status` showed 0 to 1 ms for a local standby, and 8 to 13 ms for one behind a 12.5 ms delay.
