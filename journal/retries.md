# Answering retries without the state machine

## Problem

Version 1 journaled every retry, and the state machine looked its ID up. An old ID costs about three disk reads. The primary
prefetched the pages, one lookup at a time on the history thread; standbys and replays read them on the engine thread. The same
history thread wrote the index, so its backlog could stop the engine too.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Prefetch on standbys and in replays too | Three replicas make every read, and each restart makes it again. An evicted page still blocks the engine. |
| Journal the found outcome with each retry | No repeated lookup, but a retry costs an entry, a commit and engine time on three replicas. |
| Journal "unused up to sequence N", with a table of recent outcomes in the engine | The engine decides, but pays a hash insert and an eviction per request, and snapshots the table. |
| **The strategy stage deduplicates, and journals only unused IDs** | The entry itself is the lookup's result. The engine only emits events. |

## Why the strategy stage can decide

One stage owns a strategy's connections, and the state machine ignores a request whose logon has ended, even one that waits for
an allocation. When a logon is accepted, every earlier request therefore has its outcome in the history or never gets one. That
covers earlier connections, earlier primaries and earlier days. `PendingIds` covers the logon's own requests. A deposed primary
finds only committed outcomes, and what it journals is never committed.

An ID leaves `PendingIds` when its outcome reaches the stage, because the engine has stored it by then. If event storage moves to
another thread, the release must wait for that thread.

The engine still refuses the ID of a live order or replace, which would be a duplicate key in its tables.

## Order

A filter match is no proof of a retry: about 2 in 100,000 new IDs match each run's filter. If later requests overtook it, an
order could overtake the cancel that frees its exposure, and be denied. So requests wait for the earlier lookups of their own logon,
which run concurrently. A duplicate of an unanswered request is certainly not new, so it waits outside that order.

## Threads

The strategy stage may share its thread with the engine, so it probes only the heap: a mapped filter can page-fault. A single
pool would queue a new random ID behind other strategies' disk reads, so filters and cached pages have a thread of their own.

The engine's prefetch no longer touches mapped filters. It also no longer stops when two memtables wait for their flush, which
happened whenever a snapshot closely followed a full memtable.

## Measurements

A 32-vCPU virtual machine that ran nothing else, with all nodes on one disk. The builds alternated: 6971359 with the new workload
option, and this design. The latter also has other changes since 6971359, which were not measured apart.

```sh
bin/rakestone bench --output D --rate 170000 --random-ids --duration 20 --old-retry-rate 25000
bin/rakestone bench --output D --rate 170000 --random-ids --duration 26 --old-retry-rate 5000 --faults F
```

`F` has the row `18000000,KILL,primary:ALPHA,1000000`.

| Three runs each | 6971359 | This design |
|---|---|---|
| 25,000 retries/s: p50 to the venue, ms | 0.81, 0.58, 0.62 | 0.38, 0.51, 0.38 |
| p99, ms | 28,993, 16,987, 18,153 | 2.3, 7.5, 2.1 |
| Longest wait, ms | 29,010, 17,094, 18,243 | 125, 85, 65 |
| Steal time, % | 2.8, 0.1, 0.1 | 1.1, 3.9, 0.8 |
| 5,000 retries/s: longest wait from the kill on, ms | 1,680, 3,368, 1,615 | 87, 39, 144 |
| Restart until caught up, s | 15.2, 13.3, 15.3 | 4.2, 3.0, 3.1 |
| Steal time, % | 0.2, 0.4, 0.6 | 6.9, 0.5, 0.7 |

At 25,000 retries/s, each run's longest wait was during a snapshot. The cause was not examined. The builds define "caught up"
differently: by entries and by time.

Two variants ran at 25,000 retries/s on 8 cores of an overloaded machine, so these are no speed claims:

| Variant | p99 to the venue, ms | Chosen design |
|---|---|---|
| Direct reads instead of the page cache; one run of 30 s | 9,594 | 1,033 |
| A queue of 4,096 requests per logon instead of 512 | 2,484, 1,031, 77 | 222, 54, 52 |

**Wrong guess: the queue of 512 throttles the busiest strategy on a busy host.** One run there had waits of 11 s. The longer queue
showed no gain, so the commit "Try a queue of 4,096 requests behind an ID lookup" was reverted.

## Names

The fingerprint held 31 bits of each name's hash, and `SYM12443` collides with `SYM56112`. Name IDs would be exact, but a denied
order must still match after its symbol is added. Version 2 uses 64-bit hashes. For known names the engine has them in its name
table; an order with an unknown name is journaled with both names. A fingerprint in every entry would have cost 8 bytes per request.

## Cost to the audit trail

A retry or a conflict has no entry, so the trail has only counts, per logon and 100 ms. A crash loses the last counts. Journaling
each conflict would keep its fields, but would let a flood of conflicts reach the standbys again.

## Slow lookups

With 20,000 old retries a second on a cold, throttled disk, orders waited 15 to 25 s behind their own strategy's lookups. No handover followed,
because any completed lookup reset a stall counter.

| Option | Assessment |
|---|---|
| New IDs always overtake | A filter's false positive is a new order. Its cancel would overtake it and leave it working. |
| Deny an overtaken request if it proves new | Safe, but with random IDs a disk stall of 2 ms would deny healthy orders. |
| **Overtake after 2 ms, unless a request may act on the earlier one** | Built, in `DeferredRequests`. |

The stall counters are gone. A primary became impaired once a request had waited 250 ms for its lookup, as it is when an entry waits that long for its
sync, or 500 ms for the state machine.

**Wrong guess: the impairment can end with the wait.** A client moves its logon to a relay after 300 ms without an answer. That restarted the wait
before the handover's delay of 200 ms had passed, without end. The impairment was made to last 30 s, which also stopped a cold cache on each new primary from
passing the role around.

**Wrong guess: a cancel may overtake after 100 ms if its target is then denied.** Only that logon knew of the denial, and a slow lookup causes a handover.
The next primary would admit the resent order after its cancel had been denied. A cancel that passed a replace named an unknown ID, so its order survived
without any failover. Both were found by reading. Now a request that names a deferred one, or replaces the same target, is deferred behind it, and a
cancel-all waits for all of them, with the requests behind it. From version 4, [a journal entry ends that wait](bugs/cancel-all-waits-for-lookup.md).

**Wrong guess: a replace with another target may keep the timeout.** Two IDs can name one order. The overtaken replace was journaled as expired, but was
still applied if it only lowered the quantity, or if a new logon resent it. The timeout is gone, and a replace is deferred behind every deferred replace.
So that not every replace waits for every retry, the filter records the IDs of the orders that overtook, and of their replaces. Those chains are known whole,
and their replaces pass until a deferred replace names one of them. Denying the later replace instead was rejected, because it would fail nearly every
replace during slow lookups. The waits on a throttled disk were not measured again.

## How soon a slow lookup causes a handover

On a throttled disk a retry cannot be answered before the handover, so its wait is the sum of the stages. [packet-loss.md](packet-loss.md#slow-disk-and-old-retries) has the runs.

| Stage, ms | Before | Now | Floor |
|---|---|---|---|
| The lookup timeout, sampled every 25 ms | 250 to 275 | 100 to 125 | Above the 60 ms that a healthy thread may stall |
| The handover delay | 200 | 50 | Two samples, so that one late sample causes no handover |
| Election, epoch start and reconciliation | 12 to 40 | 14 to 48 | Three round trips and three syncs |
| Logons, and the resent backlog on a cold cache | The rest | The rest | Proportional to the stages above |
| Longest wait | 541 to 603 | 183 to 305 | |

The three changes were measured only together.

**Wrong guess: an impairment of 30 s is harmless.** A new primary's cache is cold, so the backlog of 500 ms made its own lookups slow. It was then impaired
although it had recovered, and handed over again. A frozen primary was impaired after it resumed, too. With both peers impaired, the third replica could
not have handed over at all. That may explain the wait of 1,298 ms, whose logs were not kept. Now a primary is impaired only while a lookup is slow, and a
standby for 5 s after that. The cost: retries that no disk keeps up with cause up to three handovers every 5 s instead of every 30 s.

**Wrong guess: a cold cache needs more disk workers.** These disks complete 37,000 to 61,000 random reads a second with eight outstanding, as many as there
are workers, and the load needs 20,000. The workers waited for a CPU four times as long as they ran.

The shorter delay first applied from the start of an epoch. At 400,000 requests/s, a primary then handed over 164 ms after it had replaced a killed one.
A primary's first 500 ms now keep the delay of 200 ms.

Not built: no handover delay at all. A stall that all replicas share would then cause a handover whenever the primary notices it first.

## Wakeups of the disk workers

Each lookup that missed the heap woke a disk worker, although its pages were usually in the kernel's cache. Those wakeups took 54% of the lookup threads'
time. One wakeup now covers up to eight queued lookups. A worker wakes the next before it reads, so a blocked read delays no other lookup.

Alternating runs on an idle 32-vCPU machine of `bench --rate 1000000 --duration 8 --random-ids --old-retry-rate 150000 --working-orders 900000`:

| | A wakeup per lookup | Shared wakeups |
|---|---|---|
| Cores of all lookup threads | 3.56, 3.82, 3.73 | 2.96, 2.83, 2.79 |
| Duty of the busiest memory lookup thread, % | 46, 55, 53 | 30, 30, 28 |
| p99 to the venue, ms | 1,386, 696, 634 | 253, 558, 736 |
| `ORDER_TOO_OLD` denials, thousands | 1,347, 302, 299 | 40, 289, 567 |
| Verdict `PASSED` | None | The first |
| Steal, ms/s | 1,355, 55, 161 | 62, 32, 72 |

It saves 0.9 cores, and shows no gain in latency. **This rate is not held.** The engine thread is 89 to 95% busy and the strategy threads 65 to 86%.
The second second had a p99 of 5 to 13 ms, and the third over 280 ms in every run.

## Handovers in a saturated group

The same load changed the primary two to four times without a fault. The logs named slow lookups. Each successor got the same demand on a colder cache,
and the takeover's backlog as well, with a state machine that was already over 90% busy.

| Option | Assessment |
|---|---|
| No handover for slow lookups | An upper bound only: it gives up the throttled disk. |
| A longer timeout for every disk | Adds its length to the wait on a throttled disk, which is already near the 400 ms target. |
| No handover while the state machine has a backlog | Not built. Stalled lookups withhold requests, so the backlog ends just when the timeout does. |
| **400 ms more while the disk workers start 20,000 lookups a second** | Built, in `LookupHealth`. A throttled disk blocks every worker, so its handover is not delayed. |

Two series of alternating runs of that command, each on its own idle machine. Cells list the three runs.

| Series | Build | Changes of primary | Longest wait, ms | `ORDER_TOO_OLD`, thousands | Steal, ms/s |
|---|---|---|---|---|---|
| 1 | Before | 2, 2, 2 | 7,149; 3,855; 1,815 | 969, 896, 176 | 1,300; 336; 27 |
| | No handover | 0, 0, 0 | 2,019; 234; 1,656 | 516, 0, 242 | 347; 16; 47 |
| | Before, without snapshots | 2, 2, 2 | 3,878; 2,156; 1,344 | 496, 475, 153 | 201; 97; 33 |
| | No handover, without snapshots | 0, 0, 0 | 3,332; 179; 152 | 644, 0, 0 | 661; 25; 160 |
| 2 | Before | 4, 3, 3 | 10,036; 9,449; 3,268 | 1,313; 1,044; 744 | 1,625; 1,708; 322 |
| | `LookupHealth` | 0, 0, 0 | 2,067; 848; 2,114 | 648, 0, 491 | 2,432; 256; 625 |

The rate is still at or above the state machine's capacity. Equal shares then put the whole excess on the busiest strategies, whose orders are denied.

**Wrong guess: the first snapshot causes the handovers.** They occurred without snapshots too. Snapshots do cost capacity: the best run without them had a p99 of 13 ms, against 116.

**Wrong guess: the class archive's method profiles differ between builds, and with them the state machine's speed.** In series 1, one build was faster without retries in all three
runs, although the change could not affect them. In series 2 neither was, and `-XX:-AOTReplayTraining` changed nothing: the engine was 94 to 99% busy without the profiles, and 93 to 98% with them.

## A retry after a day roll

A new instance without a resume point sends Monday's order on Tuesday. [Nothing tells](bugs/retry-after-day-roll.md) that retry from a program that opens each day with
the same order. One of the two must fail, and a refused order costs less than a doubled one. The options were compared by reading.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What is refused | The ID and fields of an order that the retained day acked | Every ID up to that day's highest: it stops each program that restarts its IDs. |
| Who asks for the check | The client, with one message in each logon, once the program has chosen an ID | The gateway, for every logon without a day: released clients' manual makes that request a new order, and an allocated ID 1 would be refused whenever a program repeats its first order. A flag in each order: it costs every order a test and a mask. |
| When it ends | At the first order whose ID the retained day has with other fields, which no retrying program sends | Never: a program that restarts its IDs would need a disk read for each order. |
| Where it runs | In the retry filter's lookup, so no entry, table or event changes | In the state machine, which makes no lookup |

An order costs one more comparison. IDs that continue above the previous day's need no lookup. Random IDs never end the check, so each probes the retained day's
filters on the lookup thread; that was not measured, and a resume point avoids it.

**Wrong guess: ending the check at the dispatch suffices.** The lookups of the orders behind that one had already started, and refused them. `PreviousDayCheck` now also judges their results.
