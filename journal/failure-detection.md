# Failure detection and the choice of a successor

## Problem

On separate machines, one takeover had no fault: a host stalled for longer than the fixed 60 ms. One election chose a host with 60% steal over
one with 14%, because equal positions went to the lower ID. A restarted replica that became primary kept running its 8 s JIT warm-up.

## Options

Decided by reasoning. Only the chosen options were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| The statistic | Per peer, twice the longest recent silence, with a half-life of 22 s, between the configured timeout and 250 ms. | Mean and deviation, as in TCP: thousands of frames a second would hide the rare stall. A fixed 250 ms: every freeze on a quiet host would cost that. |
| Which silences count | Those below the current timeout or twice the minimum, on one connection. | All: each real outage would slow the next detection. |
| "Applies fastest" | A moving average over 2 s of the [lag](lag.md) and of the replication thread's own stalls. It decides if it is 1.5 times the other's plus 2 ms. | Entries per second: equal on every standby that keeps up. Steal time: it misses other causes. |
| A slower standby with a higher position | It still wins, as safety requires. | A handover by mean lag afterwards: a primary does more work than a standby, so it could oscillate. |
| The warm-up | Suspended while the replica is a primary that hears a strategy. | Stopped on any primary: one that is elected before the market opens would stay cold. |

**Wrong first rule:** counting silences below twice the *current* timeout. After one stall of 40 ms, pauses of 150 ms would have counted, and held
the timeout at its maximum. The first stall above the timeout on a host that was quiet still causes a takeover.

## Measurements

One run of 60 s at 200,000 requests/s on commit 30c6e58, on a 32-vCPU machine that ran nothing else, with steal of 490 ms/s and no violation:
`bench --seed 301 --chaos-actions KILL,PAUSE,PAUSE,PAUSE,TRANSFER_PRIMARY,TRANSFER_PRIMARY,STALL_THEN_PAUSE`. There was no run without the changes.

| Fault on the primary | Takeovers | Median wait, ms | Longest | Target | Above target |
|---|---|---|---|---|---|
| `KILL` | 6 | 32 | 53 | 40 | 1 |
| `PAUSE` | 13 | 75 | 109 | 100 | 1 |
| `STALL_THEN_PAUSE`, minus its 300 ms | 3 | 151 | 155 | 130 | 2 |
| `TRANSFER_PRIMARY` | 8 | 12 | 53 | 10 | 5 |

**Every target was missed.** The timeout was 60 ms in 13 of the 16 freezes, and 62, 65 and 88 ms in the others. The last caused the wait of 109 ms,
which is the cost of adapting. A crash took 17 to 29 ms to detect. Reconciling 60,000 requests took 61 to 84 ms. The effects on uninjected takeovers and
on the choice of a successor were tested only in simulated time.

## A takeover at the start of a cluster

On a busy machine, one primary handed over 1.9 s after the first election because "the standby reaches more venues or strategies". So that one was no
failure timeout. The record did not say which of the two it was, and now does. The cause was not found.
