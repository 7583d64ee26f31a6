# Thread layout

## Problem

A socket write takes about 7 µs. At the peak rate the primary writes to two standbys, four venues and 60 strategies, and the order
waits for whichever of those writes share its thread.

The stages are agents joined by queues, so the layout is only a setting (`gateway.threads`), and all three were kept.

## Single-threaded against pipelined

200,000 requests/s for 5 s in disk mode on an idle 32-vCPU machine, alternately. Latency to the venue, in ms.

| Layout | Primary's cores | p50, three runs | p99, three runs |
|---|---|---|---|
| `pipelined` | 4.2 | 0.92, 0.65, 0.66 | 4.6, 3.1, 3.0 |
| `split` | 2.3 | 0.92, 0.90, 0.85 | 5.9, 6.2, 1,297 |
| `single` | 1.5 | 1.8, 1.4, 1.4 | 2,928, 2,774, 2,956 |

The waits of seconds were a bug in the second row of the next table, not a property of the layouts.

## How many strategy writes per duty cycle

| Rule | Result |
|---|---|
| Every session with events | A pass over 30 sockets takes about 200 µs, and requests wait for it. Memory mode p50: 209 µs. |
| One write | Memory mode p50: 161 µs. But on a shared thread a cycle is long, so a session's turn came too rarely. The busiest strategy overflowed its send buffer, fell back to reading one page of stored events per turn, and never caught up. |
| One write, plus one per 15 µs spent on other work; and an immediate write when a buffer is full | Chosen. `single` then held the rate: 199,790 requests/s with a p99 of 87 ms, in one run on a machine with a load average of 27. |

Each figure is one run. The run with 161 µs also had the JVM options of [warm-up.md](warm-up.md).

## Standbys

A standby's engine thread used to spin, although nothing waits for it. It now runs on a 5 ms timer, which saves most of a core per
standby and adds at most 5 ms of entries to a takeover. Its effect on latency was not measured alone.

## Suspending the spin on a crowded host

With 60 strategy processes on 24 cores, the first seconds had waits of up to 3 s. The guess was that each `Thread.yield` gave a whole
time slice to a strategy's JIT compiler. Commit `84700ac`, reverted by the next, blocked instead of spinning after five slow yields.
Alternating runs at 200,000 requests/s on a shared machine, longest wait in ms:

| Spin | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Always | 139 | 48 | 342 |
| Suspended after slow yields | 1,973 | 815 | 788 |

The host is simply short of cores: the strategies use ten, besides their compilers.

## Spinning while a strategy is connected

Threads used to block 200 ms after their last work. After an idle start, the first 100 ms of orders then waited 2 to 9 ms. Alternating
runs of 2 s at 200,000 requests/s on an idle machine, p50 / p99 in µs:

| Spin | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| For 200 ms after work | 643 / 3,968 | 542 / 2,878 | 637 / 2,024 |
| Always | 568 / 978 | 490 / 897 | 451 / 891 |

`SpinKeepaliveAgent` keeps the threads spinning while a strategy is connected, and `bench` sets the venues' `idle_spin`. The two were not
measured apart. The first second's p99 fell from 3.4–4.0 ms to 0.9–1.0 ms. The cost is that a primary with a connected strategy uses 4.4
cores at any rate.

## An idle cluster

Seven idle processes used 0.5 to 0.7 cores, against a target of 0.5. Their threads woke 7,300 times a second, and a wakeup costs 50 to
120 µs on a virtual machine. After a second without work, and while no strategy is connected, the strategy, journal, storage and admin
threads now block for 25 ms instead of 2 or 5. So does a venue's background thread. Sockets and queues still wake them at once.

| Cores, with both clusters running at the same time | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Fixed timeouts | 0.56 | 0.48 | 0.48 |
| Idle backoff | 0.40 | 0.37 | 0.35 |

A first version missed the second strategy thread. It ran alternately with the old build on a busier host, and the noise nearly hid its
gain: 0.51 to 0.56 cores against 0.49 to 0.70.

The history thread keeps its 2 ms, because `StallDetector` would take a longer timeout for a slow disk. A fixed 50 ms for the venues was
rejected: under load it would make their ledger syncs five times as large.

## Other ways to spin

Four variants alternated every 67 ms within each of two runs at 200,000 requests/s, on a host with about 1,000 ms/s of steal. None differs
by more than the noise, so none was kept. p50 / p99 to the venue in µs:

| Variant | Run 1 | Run 2 |
|---|---|---|
| A yield after each empty duty cycle (kept) | 709 / 3,993 | 601 / 2,973 |
| `Thread.onSpinWait`, with a yield in every 32nd cycle | 707 / 4,263 | 612 / 2,962 |
| Only the primary spins on the journal's CPU | 693 / 4,089 | 590 / 3,057 |
| Both | 717 / 3,962 | 583 / 2,644 |

## Four CPUs per gateway

Each gateway was restricted to four CPUs with `taskset`, with `journal_affinity=off` and the tuning of a four-core share. The other
processes could still use those CPUs. Three runs of 20 s held 200,000 requests/s and passed the checker. Their p50 / p99 to the venue were
728 / 9,465, 692 / 2,193 and 1,035 / 4,713 µs.

## Merging threads at a low load

One silent strategy kept nine threads spinning. Blocking instead costs a wakeup in each stage, so the stages now move between threads:
after a second below 5,000 entries/s, the sequencer's thread runs the whole order path, and the others block. `LoadMonitor` ends that within 20 ms
of a higher load.

| Primary's cores | Before | Merged |
|---|---|---|
| One silent strategy | 9.07 | 2.12 |
| 100 requests/s | | 1.48 |
| 200,000 requests/s | 8.5 | 8.2 to 8.5 |

Two threads still spun: that one and the journal's. The journal thread now blocks at a low load too, since the standbys can commit without it. One silent strategy
then costs 1.05 cores. The effect on the latency of a lone order was not measured.

**Merging at the peak was built and rejected.** With one thread for the sequencer, engine, venue and event stages, and two for the strategies, the primary
used 3.5 cores, which meets the target of 4. But p99 did not improve and the median got worse. p50 / p99 / p99.9 to the venue in µs:

| Layout | Load | Three runs |
|---|---|---|
| Merged | Disk, 60 processes | 792 / 1,423 / 2,395; 735 / 2,469 / 7,270; 727 / 1,526 / 3,000 |
| Pipelined | | 613 / 1,674 / 4,963; 621 / 1,402 / 3,939; 584 / 1,757 / 7,014 |
| Merged | Memory mode | p50 224 to 237, p99 504 to 612 |
| Pipelined | | p50 81 to 100, p99 218 to 272 |

The pipelined rows are from another series. Latency matters more than cores, so the default stays. `threads = "split"` with `strategy_threads = 2`
selects the smaller layout. Two strategy threads against four, both pipelined, showed no clear difference.

## Merging the event stage and the venue threads at the peak

Over FIX at 200,000 requests/s the primary used 7.7 cores, against a target of 6. The event stage worked for 13% of the time, and spun for the rest.
One run of 15 s for each row, with 60 strategy processes; the first met 2,789 ms/s of steal, and the others under 70.

| Layout | The primary's cores | p50 / p99 to the venue, ms | To the ack | `egress` p50, µs |
|---|---|---|---|---|
| Two venue threads, and one for events | 7.7 | 2.4 / 17 | 2.8 / 21 | 199 |
| One venue thread | 6.8 | 1.14 / 4.1 | 1.32 / 5.3 | 210 |
| Also the events on the first strategy thread | 5.8 | 1.14 / 2.7 | 1.44 / 3.5 | 192 |
| **Instead the events on the engine's thread** | 6.0 | 0.99 / 2.6 | 1.25 / 3.4 | 149 |

The last run also had a faster disk, by about 0.06 ms. In earlier quiet runs with two venue threads, `egress` took about 120 µs, so one thread costs 30 to 90 µs at the median.

The engine's thread limits the highest rate, so the layout cannot be fixed. In commit 46b7cd60, `ThreadScaler` treated the engine and event stages as two instances: they shared a thread while they worked for under 65% of the time together,
and split at 85%. The venue threads merged below a pass of 200 µs, and split above 1 ms. On a noisy host the stages stayed apart: at 3,075 ms/s of steal they worked for 74%, and the primary used 7.0 cores.

**Commit 2f440295 reverts it.** [At full size](where-time-goes.md#release-050) it saved about one core, which still misses the target, and raised the median `egress` from about 160 µs to 210 or more.
The revert's message also blames it for stalls of 0.6 s. That was a wrong guess: the reverted build stalls too. The two builds did not alternate.

## One channel for each stage

`Pipeline` had 28 public fields, and every stage held all of them. Each stage now has a channel with the queues to it and the state that only it
writes. Eight classes take just the channels that they use.

**One ring with in-band control records was not built.** The hops need different orders. A role change must overtake the committed batches, so that a
deposed primary stops at once. It must not overtake events, which have to be stored first. Reference data must overtake events, or a strategy stage
would deny a symbol whose addition was confirmed. One ring would need a priority lane for two of the three.
