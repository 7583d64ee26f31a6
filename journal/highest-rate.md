# The highest rate

## Problem

One group must carry 1,000,000 requests/s over a real protocol. The primary's engine thread saturates at about half of that, over FIX and over OUCH.
At 500,000 requests/s over FIX it works 96% of the time, the sequencer 86% (nearly all of it in socket writes of small batches), and no other thread over 70%.

## What holds

Runs of 60 s with a million working orders, 60 strategies in four processes, and 17 sessions, on 32 vCPUs. Every answer was checked, and only waits broke a promise.

| Requests/s | Steal, ms/s | Engine's working time, % | p50, ms | p99, ms | Refused | Waits over 1 s |
|---|---|---|---|---|---|---|
| **300,000 over FIX** | 250; 766; 13 | 65; 69; 66 | 1.2; 1.5; 1.2 | 4.0; 5.5; 7.2 | 0; 0; 0 | None |
| 400,000 over FIX | 174; 198; 2,119 | 92; 89; 96 | 2.3; 6.0; 7.5 | 286; 298; 323 | 155,454; 71,151; 788,588 | In each run |
| 450,000 over OUCH | 370; 2,280; 1,458 | 95; 98; 98 | 4.5; 13; 7.9 | 513; 261; 203 | 401,696; 2,242,003; 1,690,254 | In each run |

**Short runs mislead:** one of 20 s at 400,000 over FIX refused nothing, with the engine at 80%. No lower rate was run over OUCH for 60 s.

With 600 strategies and 512 sessions of 5,000/s, one run of 10 s at 300,000 refused 240,735 orders, with waits of 1.4 s in its first second and under 80 ms in its last three.

Further single runs, from four processes unless stated. Those marked * had [merged threads](thread-layout.md#merging-the-event-stage-and-the-venue-threads-at-the-peak).

| Requests/s | Case | Seconds | Steal, ms/s | Engine, % | p50 / p99, ms | Refused |
|---|---|---|---|---|---|---|
| 300,000 | Five million working orders | 40 | 18 | 62 | 1.1 / 7.4 | 0 |
| 300,000 | 70% in one account | 20 | 74 | 61 | 1.1 / 3.7 | 0 |
| 300,000 | Random IDs, 15% old retries; one unplanned change of primary, with a wait of 488 ms | 20 | 53 | | 1.2 / 13 | 0 |
| 300,000 | 80% replaces * | 20 | 1,496 | 96 | 5.8 / 100 | 297,712 |
| 350,000 | The usual traffic * | 25 | 2,418 | 82 | 3.1 / 28 | 0 |
| 300,000 | 600 strategies, 16 venues, 512 sessions | 20 | 563 | 97 | 22 / 348 | 508,213 |
| 200,000 | The same * | 15 | 1,613 | 80 | 5.9 / 37 | 0 |
| 200,000 | The same with a crash, which cost 1,045 ms; an earlier wait of 4.6 s is not explained * | 20 | 4,566 | | 37 / 1,095 | 582,248 |
| 800,000 | One strategy floods with 600,000; 422,000 a second were acked * | 10 | 1,810 | 96 | 11 / 157 | 2,052,191 |
| 350,000 | Aeron Cluster | 15 | | | 3.7 / 13 | |
| 500,000 | Aeron Cluster; at 700,000 and 1,000,000 it had not finished after 100 s | 15 | | | 25 / 617 | |

So the two systems saturate at about the same rate, although each of Aeron's services now has a CPU. The goal of twice its rate is missed.

**Simulated venues are about 13% slower than in release 0.4.0.** At 800,000 requests/s for 10 s, alternating, 0.4.0 refused 240,573 and 0 orders, at steals of 4,575 and 302, and this build
823,198 and 353,333, at 6,593 and 224. In the quiet pair, the engines worked 92% and 97% of the time for 7.9 and 7.3 million acks. The likely cost is that of scales, order types, pools and layers; it was not separated.

## The limit is instructions on half a core

The engine needs 0.9 µs for a FIX request in the microbenchmark and 2.0 µs in a cluster, with the same flat profile. The test hosts' 32 vCPUs are hardware threads.
A loop of independent additions on one vCPU, beside 31 other threads, shows what that costs. It is the second of two rounds of half a second; other work disturbed the first.

| The other 31 vCPUs | ns for an instruction, 5th percentile and median |
|---|---|
| Sleep, apart from other work | 0.076; 0.087 |
| Run the same loop | 0.151; 0.151 |
| Execute `pause` | 0.116; 0.116 |
| Call `sched_yield` | 0.111; 0.111 |

No single other vCPU slows the loop, so the host does not pair them in a fixed way, and the guest cannot leave the engine's sibling idle. On a host of its own, an operator can.
A request has about 6,500 instructions, of which 17% are conditional branches, 12% spills, and 10% tests, most of them for null.

### Why a cluster needs twice the microbenchmark's time

`StateMachineBenchmark` can replay a cluster's journal, which separates the suspects. Times are for one FIX request.

| Suspect | Experiment | Result |
|---|---|---|
| The synthetic traffic is too simple | A journal of `bench`, with 300,000 working orders | 6,100 instructions and 0.83 µs, without the copies for the venue threads; the synthetic one has 6,400. **Wrong.** |
| The warm-up trains the compiler on other traffic | The same replay after a full warm-up in its JVM | 6,090 instructions and 0.80 µs. **Wrong.** |
| A million working orders miss the cache | The synthetic journal, alone on 32 vCPUs, twice | 0.96 and 1.17 µs |
| Busy neighbors | The same beside 12, and beside 28, threads that yield | 1.12 and 1.14 µs; **1.37 and 1.78 µs** |
| They would do less harm without system calls | 22 neighbors changed their behavior every 160 ms of one replay | Asleep 1.08 µs; a poll and a yield 1.35; the same with 2 or 10 µs of `pause` 1.34 and 1.29; only `pause` 1.32; naps of 20 µs 1.51. **Wrong.** |

So memory costs a factor of about 1.3, and the other processes' threads 1.3 to 1.5, however they wait. The feed of the venue threads and the snapshots probably make up the rest.

### Other traffic

| Journal | Instructions for a request | What differs |
|---|---|---|
| 7% replaces | 6,100 | No method has over 2% of them for itself. |
| 80% replaces | 8,800 | Each replace adds an alias, links it into three lists, and changes the reservation twice. No scan appears. |
| 600 strategies, 512 throttled sessions | Not counted | 1.6 µs against 0.83 on a busy host, with the same flat profile. Lookups of permissions, routes and accounts miss the cache, and a session with one request in flight adds and deletes a page for it. |

## Options

| Option | Result | Decision |
|---|---|---|
| [Flat records for the venue threads, and short visits](venue-feed.md) | Not measured alone in a cluster; the saturated rate rose by no more than the noise | Kept |
| One write for a deleted order's identity | About 70 instructions fewer, by reading the code; not measured alone | Kept |
| A search for an order's requests scans up to 2,048 before it stores them all, whatever the length of the queue | Not measured alone | Kept |
| Idle threads park for 1 ns or 30 µs instead of yielding, so that the engine gets a whole core | The gateways used 9.5 cores instead of 16.5. But steal rose to 13,800 to 16,800 ms/s in all four runs, against 1,000 to 1,200 in two without, and p50 at 450,000/s was 56 to 162 ms against 5 to 9. A halted vCPU waits for the host. The host was also noisy then, so the two causes are not separated. | Rejected |
| The JVM's default trap limits | 22% fewer instructions. In one quiet run at 450,000/s the engine worked 84% of the time, against 91 and 98%, but 215,000 orders were refused in the first seconds. | Rejected |
| Trap limits of 1 | 16% fewer instructions, and 8% less time in the microbenchmark's best passes. At 500,000/s the engine still worked 96% of the time. Crashes at 200,000/s cost 121 and 126 ms, against 105 in one quiet run. | Rejected |
| No compressed references | 9% fewer instructions and 8% less time with a heap of 3 GiB, but only 3% fewer with the default heap, whose references need no shift. The heap estimates assume 4 bytes. | Rejected |
| Exceptions with stack traces | 4% more instructions | Rejected |
| Row hints from another thread | It would replace 700 instructions of prefetching by about 250, by estimate. | Not built |
| A fused kernel for plain orders | The floor shows that 2,500 instructions may be possible. It would repeat the risk checks and the order's lifecycle in a second form. | Not built |

## Wrong guesses

- **"The engine waits for memory."** Most methods have the same share of the time as of the instructions. The few that miss the cache have up to three times as much, and 6% of the time together.
- **"A binary protocol is much cheaper for the engine."** The engine never sees text, so OUCH saves only the slots, and needs a row for each order's number instead.
- **"The engine limits 512 sessions to 265,000 requests/s."** Sixteen spinning venue processes took 12 cores, `bench` then reserved no CPUs at all, and the engine waited for a CPU 24% of the time. The venues now share five CPUs.

## Near saturation

The admission windows shrink while the engine has a backlog, so the busiest strategy takes nearly all of the delay. At 500,000 requests/s, p50 was 6 ms while that strategy waited 900 ms and had orders refused.
So the rate that holds without a refusal is well below the mean capacity.
