# Where the engine thread's time goes

## Problem

In a saturated cluster the state machine took about twice as long as in its benchmark, and it limits one group to about a million requests a second.

## Method

`bench --rate 1500000 --duration 5` ran on an otherwise idle 32-vCPU machine, with async-profiler sampling every millisecond and 22 to 102 ms/s of steal.
The run's archives were then replayed through the same engine, without sockets or an event store. That tool is not in the repository.

Times are ns per acked request, with its reports. The journals also hold the overload's denials. Since [report runs](report-runs.md), an entry is no
constant unit of work: there were about 1.25 for each acked request.

## Cost by stage

The primary's column has the median and range of three runs. Each other column is one profile. The floor does only the lookups, checks and output,
on plain arrays, without replaces, fills or a digest.

| Stage | Primary | Replay, alone | Replay beside 28 spinning threads | Synthetic journal, alone | Floor |
|---|---|---|---|---|---|
| Requests | 318 (304 to 373) | 255 | 378 | 214 | 44 |
| Prefetching | 222 (206 to 243) | 142 | 205 | 97 | 35 |
| Reports | 212 (197 to 234) | 135 | 202 | 145 | 43 |
| Batches and dispatch | 42 (38 to 47) | 23 | 42 | 61 | 4 |
| Encoding venue requests | 41 (36 to 55) | 25 | 41 | 10 | In the requests |
| Passing them to the venue thread | 29 (15 to 36) | 3 | 6 | 2 | Not measured |
| Passing events on | 25 (12 to 27) | | | | Not measured |
| Reading batches | 20 (11 to 23) | 11 | 9 | 23 | Not measured |
| Snapshots, and the rest | 27 (22 to 57) | 10 | 16 | 17 | |
| **Total** | **990 (853 to 1,025)** | **603** | **898** | **567** | **126** |

The primary is at about eight times the floor; the target is four. 2,000,000 requests/s need 500 ns.

## The factor between cluster and benchmark

It was 1.6 here, and **busy neighbors explain about three quarters of it.**

| Guess | Evidence | Share of the 390 ns |
|---|---|---|
| Other busy threads | 28 threads that only yield, and share no data, slowed the replay from 636 and 630 ns to 963 and 944. Every stage slowed by about half. | About 300 |
| Cache lines that other cores write | The four stages that exchange data take 115 ns in the primary, and 56 in the replay beside spinning threads. | About 60 |
| Another entry mix (**wrong**) | The synthetic journal costs only 6% less than the recorded one. | None: the replay used the recorded journal |

Standbys, which feed no venue, took 853 to 1,101 ns in the same runs. Shared physical cores are the likely mechanism, but the virtual machine hides
its topology, and a lower clock rate would look the same. On real hardware, leave the sibling of the engine's CPU idle.

## A journal split by account

Each group of strategies that shares accounts went to one part, balanced by request count. Request numbers and report sequences were renumbered, and
commands and logons went to every part. The parts ran on concurrent threads of one JVM. Together they produced exactly as many acks and events as the
whole journal, and no alarm. Two journals of 2.9 and 3.0 million acked requests were replayed twice each.

| Parts | Slowest part, ns per request of the whole journal | Speed-up | Sum over the parts, ns |
|---|---|---|---|
| 1 | 612, 584, 545, 555 | | |
| 2 | 303, 295, 274, 303 | **2.0, 2.0, 2.0, 1.8** | 549 to 602 |
| 4 | 167, 156, 159, 187 | **3.7, 3.7, 3.4, 3.0** | 566 to 635 |

That exceeds the 1.7 at which a partitioned engine is worth building. **It is not built.** The figures are an upper bound: they omit routing, merging
each session's requests into one numbering, strategies with accounts in several parts, and the other busy threads. At a million requests a second, the sequencer
and the venue thread already did work in 67 to 78% of their time.

## Copying venue requests in bulk

The venue thread's core holds the cache lines of the request ring. Records were written into it field by field, so those misses hardly overlapped.
They are now encoded into a private array, and copied up to 64 at a time. The builds alternated.

| Build | Encoding venue requests, ns | Passing them on, ns | Whole thread, ns | Acked requests/s |
|---|---|---|---|---|
| Before | 60, 72, 98 | 36, 30, 37 | 1,223; 1,085; 1,144 | 845,000; 906,000; 855,000 |
| After | 41, 55, 36 | 29, 36, 15 | 990; 1,025; 853 | 1,048,000; 953,000; 1,142,000 |

The copy explains only about 40 ns of the difference. The second build also trained its class archive with the [engine's warm-up](catch-up.md), which changes the
compiler's profiles; that and the threads' placement were not measured apart. All six runs were overloaded and ended with `FAILED`; their longest latency
to the venue was 1,006 to 1,028 ms.

A first version lost records after the ring's layout had changed, which a run at 20,000 requests/s showed as venue breaks. `RequestStreamTest` now crosses the ring's end.
