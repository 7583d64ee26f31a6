# The order rate window

## Problem

An account may have at most N admissions in any one second, also across a failover and a change of N.

## Options

| Option | Exact | Memory |
|---|---|---|
| Token bucket, or a counter per calendar second | No: admits up to 2N in one window | constant |
| Counters per millisecond | No: denies up to 1 ms too long | 1,000 counters per account |
| A ring of the last N times per account | Yes | the sum of all limits: 8 GB for 1,000 accounts with N = 1,000,000; resized at each change |
| One queue of (time, account) for the group, and a count per account | Yes | 16 bytes per admission of the last second |

The last was chosen on this arithmetic; the others were not built. A check is one comparison, a limit change touches
nothing else, and the queue's capacity (3,000,000, or 46 MiB) is journaled and enforced by denial. Expiry runs at the
start of each batch. In a profile on a shared machine, expiry took about 1% of the engine's time and recording about
0.5%, not counting the row allocator that they share with the other tables.

The window uses journal time, so a new primary's wall clock neither resets nor freezes it. The first version also
counted an admission exactly one second old. That admits less than N a second to a strategy that paces itself exactly,
so the window is now half-open.

The first batch after an idle second expires the whole previous second at once. That pause was not measured.

The queue later became an unrolled list of 8 bytes per admission ([engine-instruction-count.md](engine-instruction-count.md)).
