# Throughput

## Problem

The target is 2,000,000 requests/s for 30 s with p99 under 10 ms. That is 4.1 million journal entries a second, or 240 ns
per entry on the primary's engine thread. **It is not met: the cluster saturated at 610,000 to 660,000 requests/s**, and at about a million after [later work](engine-thread-cost.md).

Every figure is from a shared 32-vCPU virtual machine with a load average of 15 to 55, on JDK 25 unless stated. There, a
dependent load took 7 ns within 768 KiB, 19 ns within 2 MiB and 165 ns within 8 MiB: an L2 miss costs a memory access.

The first profile of a saturated cluster (406,000 requests/s) showed the primary's engine thread 94% busy, its strategy
threads about 50%, its sequencer 38%, each venue at most 31% and the generator threads 55 to 71%. The engine thread
limits the rate, so the replication window, the buffer sizes and the snapshot interval were not varied.

## Method

`EngineStageBenchmark` replays a journal through the engine, the event store, the event queues and the venue encoders. It
reports thread CPU time and the entry count, and with `-prof gc` the allocated bytes. It needs a replica's data directory whose journal or
archives start at index 1, such as that of a stopped cluster after `load`.

```sh
benchmarks/micro/run EngineStageBenchmark -p dataDirectory=/tmp/cluster/data/gateway-1-0
```

Two things failed on this machine, and scripts that are not in the repository worked around them:

- Recorded journals had backlogs of seconds, which made every report a cache miss. The table uses 800,000 requests of the
  `bench` generator, with synthesized reports 2,000 requests later: 1,657,420 entries, about 83 per batch, and 51,000
  working orders.
- Separate runs of one build gave 665 and 811 ns, and there are no hardware counters. The variants were therefore run as
  concurrent processes that took turns on one core, 2 MiB of journal at a time. Two copies of one build then differed by
  0 and 2%.

## Options

Time per entry in two passes, before and after each change alone. Compare only within a row.

| Change | Before, ns | After, ns | Adopted |
|---|---|---|---|
| Prefetch for venue reports, aliases and the buckets of inserts | 786, 849 | 677, 755 | Yes |
| No reference store in a reused `Event` (G1's write barrier) | 677, 755 | 643, 752 | Yes |
| Digest as the XOR of products, without bit folding | 643, 752 | 661, 747 | Yes; no measurable gain, but less code |
| No lookup to advance in a request queue without gaps | 661, 747 | 653, 716 | Yes |
| Default trap limits instead of `PerMethodTrapLimit=0` and `PerBytecodeTrapLimit=0` | 653, 716 | 570, 633 | See below |
| Both trap limits 1 instead of 0 | 747, 716 | 669, 640 | See below |
| No Agrona bounds checks | 653, 716 | 597, 673 | No: they guard network input |
| Parallel collector instead of G1 | 653, 716 | 641, 728 | No |
| Default trap limits, no bounds checks and the Parallel collector together | 653, 716 | 525, 593 | No |
| JDK 17 | 653, 716 | 649, 757 | Either works |
| No transparent huge pages | 747, 716 | 748, 739 | No |
| No digest | 653, 716 | 617, 695 | No |
| No copy-on-write test | 653, 716 | 622, 700 | No |
| Table access through `Unsafe`, without range checks | 653, 716 | 689, 758 | No |
| Direct calls instead of the megamorphic SBE `wrap` | 653, 716 | 636, 708 | No: under 3% |
| Two columns per write in three places; the applied index once per batch | 747, 716 | 735, 699 | No: under 3% |
| Venue names from the prefetched row instead of the name table | 669, 640 | 676, 632 | No |
| Prefetch only the link word of an order's list neighbors | 676, 632 | 676, 652 | No |
| At most 262,144 hash buckets per table | 676, 632 | 703, 656 | No |
| Runs of 1,024 instead of 64 keys in consecutive buckets | 676, 632 | 689, 655 | No |
| Forced inlining of the table accessors | 676, 632 | 670, 648 | No |
| `FreqInlineSize=120` | 676, 632 | 685, 642 | No |
| `InlineSmallCode=10000` | 676, 632 | 698, 665 | No |
| No compressed references | 676, 632 | 673, 631 | No |
| No loop unrolling or strip mining | 676, 632 | 675, 644 | No |
| Events neither stored nor encoded: the most that another thread could take over | 747, 716 | 598, 566 | Not built |

Trap limits of 0 prevent deoptimization at the first denial or takeover, and cost 14%: every null check and range check is
explicit. Limits of 1 recover most of that, but allow deoptimization again. Their effect on latency was not measured here.

## The cluster

Disk mode, one run each. Replay cannot show the two shared cache lines that the last row removes: the strategy threads
polled the line that holds `ChunkQueue`'s open length (3.9% of the engine thread's samples), and read the event store's
high-water mark for each request.

| Build | Offered | Achieved | Load average |
|---|---|---|---|
| Before, profiled | 1,200,000/s for 8 s | 406,000/s | 38 |
| Before | 1,000,000/s for 4 s | 404,000/s | 43 |
| With the four adopted changes, and unrelated latency changes | 1,000,000/s for 4 s | 545,000/s | 32 |
| With the cache lines separated | 1,000,000/s for 4 s; for 8 s, profiled | 662,000/s; 610,000/s | 27; 19 |

The load average fell from row to row, so the table overstates the gains. The final build held 400,000 requests/s for 30 s
at a load average of 32: to the venue, p50 was 1.8 ms, p99 5.9 ms and the maximum 17 ms. An earlier run at that rate, under
the allocation profiler, fell behind for its first four seconds and had a p99 of 499 ms. No higher rate was run for 30 s.

The three gateways together wrote 485 bytes per request over 30 s at 400,000/s. That is 14% of the disk's 1.4 GB/s, and would
be 69% at the target.

## Allocation

Thread allocation counters of the primary, over 5 s and 3.2 million requests of an overloaded cluster:

| Thread | Allocated |
|---|---|
| Sequencer | under 1 KiB, the counter's resolution |
| Journal writer | 2.5 KB |
| Strategy threads | under 1 KiB, and 226 KiB whose source was not identified |
| Engine | 18 MiB |

Each snapshot allocated its backlog of copy-on-write blocks again, so the blocks are now kept between snapshots. In an
allocation profile of 12 million requests after that, each engine thread allocated 2 to 3 MiB of blocks and 5 to 6 MiB for
the event store's captures. The rest was admin commands, connections and each strategy's first pages. No thread allocates per
order; a capture still allocates about 1 MiB per snapshot.

## Wrong guesses

- A report was expected to find its order in the cache, since the request was applied a few thousand entries earlier. Misses
  on the order, its position, its list neighbors and its bucket took about a fifth of the time.
- The digest, the copy-on-write test and missed inlining were expected to dominate. The first two cost 3 to 5% each, and the
  machine code of `Exposure.setReservation` has the accessors inlined and the constant columns folded.

## What remains

[engine-instruction-count.md](engine-instruction-count.md) has later work, which disproved part of this conclusion.

The profile is flat: prefetching takes about 18%, and no other method over 4% by itself. Even default trap limits, no bounds
checks and a separate event thread together would leave about 400 ns per entry here. The target needs a faster core or more than one
engine thread, which the `per-account` layout provides.

After that work, a saturated cluster achieved 629,000 to 752,000 requests/s on an idle machine, far less than the replay's gain suggested.
In a profile on a shared machine, the engine thread's working time was 58% applying, 17% prefetching, 18% encoding and writing venue
requests, and 5% reading reports.

At 550,000/s the rate holds, but p99 is 59 to 1,330 ms while p50 stays near 1 ms. **Wrong guess:** that the
[in-flight limit](flood-control.md) causes this, since at its minimum of 128 and a 2 ms round trip the busiest strategy gets half of its rate.
Alternating runs of 20 s on 24 cores of a shared machine, with p90 / p99 to the venue in ms and the range of steal in ms/s:

| Minimum limit | Run 1 | Run 2 |
|---|---|---|
| 128 (kept) | 1.6 / 9.7 (10 to 750) | 76 / 382 (250 to 1,850) |
| 512 | 31 / 1,549 (390 to 1,730); the run failed | 12 / 361 (180 to 580) |
| 4,096, so never lowered | 37 / 86 (70 to 1,100) | 22 / 57 (20 to 110) |

Without the limit, the quietest run still had a p99 of 57 ms. The limit only decides who waits: the engine thread has too little spare time
at this rate to recover from a slow period.
