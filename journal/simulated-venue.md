# The simulated venue as a measuring instrument

## Problem

The headline latency ends at the venue, so a venue that falls behind is reported as a slow gateway. One venue can get 1,000,000 requests/s while it
holds a million orders, and its ledger shares a disk with the gateways' journals.

All figures come from one-off harnesses on JDK 17 and a 32-vCPU virtual machine that other builds were using (load average 15 to 25). The venue harness
sent 50% new orders, 43% cancels and 7% replaces over loopback TCP, with 2,000 requests in flight, 30,000 symbols and 1.0 to 1.3 million resting orders.
5% of the new orders crossed, and the others rested 6 to 45 ticks away. Symbols were skewed, and cancels chose among 20,000 recent orders.

## One code path for trading and restart

Every state change is a ledger row that is appended and then applied. A restart applies the stored rows with the same code, so there is no second format
and no recovery logic that can disagree with trading. The cost is a full replay: about 3 s for 7 million requests.

A row stores only the fields that differ from the previous row, as varints. A request with its reports took 23 to 25 bytes in large blocks; small blocks
cost more, because each starts from zeros. Fixed-length rows were not built: their fields add up to about 110 bytes a request. The reader yields 18 to 20
million rows/s.

## Throughput

The first version kept every order in sorted price levels. A profile put about 40% of its samples in those levels, and most of the rest in the order index
and the symbol table, on loads that miss the cache. The versions ran alternately, with nine samples each:

| Version | Million requests/s: median (range) | Restart |
|---|---|---|
| Every order in a price level | 0.47 (0.45 to 0.58) | 6.5 to 7.3 s |
| Orders that nothing can reach stay out of the levels until the reference price moves | 1.02 (0.76 to 1.21) | 2.7 to 3.6 s |
| Also prefetch the lookups of the next 64 requests (chosen) | 1.16 (0.99 to 1.50) | 2.5 to 3.4 s |
| The same with `-XX:+UseTransparentHugePages` | 1.15 (0.95 to 1.48) | 3.1 to 3.4 s |

The ranges with and without prefetching overlap, but prefetching had the higher mean in each of the three rounds. Huge pages were a wrong guess. The flag covers
only the heap, and the order records were then off-heap.

With uniformly random symbols and cancel targets, the chosen version held 0.74 to 0.79 million requests/s (one run), against 0.35 to 0.40 for the first.
Traffic that rests mostly within 5 ticks uses the price levels for every order, and was not measured. Canceling 1.27 million orders at once took 0.9 s,
during which the venue answers nothing.

## Random IDs at 1,000,000 requests a second

`VenueBenchmark` uses 500,000 resting orders, with random IDs, symbols and cancel targets. Four variants at a time ran on 8 vCPUs each of a 32-vCPU
machine, three times. Each row adds to the previous one.

| Version | Million requests/s |
|---|---|
| As above | 1.08, 1.13, 1.31 |
| Ledger varints without a branch for each byte | 1.09, 1.11, 1.34 |
| Order records in preallocated heap arrays, which get huge pages | 1.21, 1.49, 1.55 |
| Prefetch for replaces and price levels | 1.35, 1.42, 1.42 |
| `ArrivalReader`, a thread that only reads and timestamps | 1.21, 1.23, 1.63 |

The varints were a wrong guess, although the encoder had 22% of a profile: 426b549 added them, and "Revert the ledger's branch-free varints" removed them.
The further prefetching shows no gain either. Beyond 1,048,576 orders the table grows by 20 MiB at a time, a pause that was not measured.

The reader (`ebe3d18`, reverted) was meant to keep matching out of the arrival times, and **showed no gain**. At a paced 1,000,000 requests/s, the median delay from write
to timestamp was 0.04, 22 and 57 ms with it, and 0.23, 0.24 and 139 ms without; p99 ranged from 2 to 322 ms. Those runs were paced from a cold JVM, whose backlog is
the suspected cause. The benchmark now warms up unpaced, and has since run only on an overloaded machine.

In a cluster on 32 vCPUs that was offered 1,300,000 requests/s, alternating runs achieved 1,207,000 and 1,223,000 with the readers, and 1,283,000 and
1,237,000 without, although those had more steal (up to 780 ms/s against 160). Four more spinning threads were not worth keeping.

## Syncing the ledger

The guess was that frequent small syncs delay journal writes less than rare large ones. A probe ran three writers of direct, synced 4 KiB blocks beside
four ledgers that grew by 7 MB/s in all. These are the writers' time-weighted p99 latencies over six runs:

| Ledger sync after | Never | 64 KiB | 256 KiB | 1 MiB | 4 MiB |
|---|---|---|---|---|---|
| Range in ms | 2.9 to 16 | 3.6 to 28 | 1.6 to 52 | 2.0 to 13 | 3.5 to 58 |

Other users of the disk dominated, so the probe decided nothing. The threshold of 64 KiB (`LedgerSyncAgent`) rests on reasoning alone: it keeps each
write-back short, at the price of more file system journal commits. It should be measured again on an idle disk.

## Switches

All switches except the background orders are off by default. Latency would be attributed to the gateway, and the others change how many reports a
request causes, so runs would not be comparable. Turn them on to test correctness.
