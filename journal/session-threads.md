# Session threads

## The problem

One venue thread served every session. At 200,000 FIX requests/s it worked 88% of the time, and `egress` had a p99 of 1.3 s. It also visited
every session after each one that had a report, which is quadratic, and the engine's thread polled every session's feed after each window of
batches. With 256 sessions at only 20,000 requests/s, the median latency was 6 to 12 ms.

A real session carries 250 to 5,000 requests a second, so the target is 512 sessions. Yet the primary already used 8.8 cores at the peak rate, mostly
by busy-waiting, and should use 6.

## The design

| Question | Choice | Rejected, and why |
|---|---|---|
| Which stage owns a session | Its ID modulo the number of stages | Moving sessions by load. One session's entries must stay in order, so a move would have to drain a queue to the sequencer. |
| Input | Each session gets a `ListeningPoller`, a view of its thread's poller | A listener on each socket. Adapters, dialers and TLS open sockets in many places; a view reaches all of them without a change, and also reports connects and handshake steps. |
| Output | The engine's thread sets the session's bit in a `SignalSet`, and wakes each stage once | A linked queue of sessions: two contended writes for each session, which at 512 sessions is nearly each request. |
| Which feeds to poll | Writes to the two session tables set a bit. Halts, kills, held executions and the day's state change a shared version, which polls all. | A slow sweep as a safety net. It would hide a missing mark from the simulator, which now finds one in its first seed. |
| Timers | The adapter states its next deadline, in a `DeadlineQueue`. The down timer bounds it at 50 ms. | One fixed polling period. Timeouts count ticks, so a period of 25 ms would stretch them by up to a fifth. |
| Reads between writes | 512 messages in a duty cycle, and four more for each request sent | Sending after every read, as before. With 128 ready sessions, that gives one read for each 128 writes. |
| Threads | Up to four. `ThreadScaler` merges them in pairs while they would stay under 60%, and activates all at 80%. | Threads that block: each wakeup costs the engine's thread a system call. A threshold on the rate: the cost of a request depends on the codec, TLS and the number of sessions. |

The rejected options were not built, so their costs are estimates.

The scaler also runs the strategy stages. [Earlier runs](strategy-stage.md) at 200,000 requests/s gave 377 and 380 µs to the venue with two and four
of their threads, and 494 and 416 µs to the ack. So fewer threads may cost an ack 80 µs, and save two cores.

`ProgressFlag` has a bit for each stage, so the stall detection and the watchdog see progress only if all have made some. A takeover is logged
when the last stage has reconciled its sessions.

## Measurements

256 FIX sessions at 16 QuickFIX/J venues, 20,000 requests/s, one order-path thread in each gateway, all processes on 7 CPUs at the lowest priority of a
busy host. Runs alternated. The new build also had the new codec, which saves at most 5 µs of a request's 50.

| p50 / p99 to the venue, ms | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Release 0.4.0 | 17.7 / 226 | 18.3 / 758 | 3.8 / 69 |
| Ready sessions only | 2.8 / 63 | 2.6 / 89 | 1.2 / 26 |

This shows the removal of the loops alone, since that layout has one thread. In run 1, the median `ingress` fell from 7.9 to 0.6 ms, and `commit` from 4.4 to
0.35 ms: both waited for the venue stage's duty cycle.

With a thread for each stage, the host's load average was near 100, so those runs show only that the scaler works. At 20,000 requests/s, one strategy
thread and one venue thread were active, and a takeover broke no promise. **The gain of several threads, 2,000,000 requests/s and the six cores are not measured here.**

## Scaling by pass time

The first scaler judged a thread by its working time. But a stage makes one system call for whatever a socket has, so at 200,000 requests/s one venue thread worked for 85 to 96% of the time, and each of four for about 45%.
They never merged, and the primary used 9.7 cores. The threads without a reserved CPU were also preempted, which gave `egress` a p99 of 2 to 7 ms.

What does grow with the load is the time of a pass over the sockets. From the scaler's own measurements on a quiet 32-vCPU host, at that rate with 17 sessions and 60 strategy processes:

| Threads | Venue: working time of each | Pass, µs | Strategy: working time of each | Pass, µs |
|---|---|---|---|---|
| 4 | 42% | 20 to 30 | 54% | 15 to 20 |
| 2 | 70% | 65 to 80 | 87% | 80 to 140 |
| 1 | 82 to 96% | 260 to 350, and over 500 in some windows | 95% | 600 to 900 |

A merged thread's pass is three to four times the sum of its parts, because each socket has more to do. So the scaler merges below a sum of 100 µs, and splits above 500. With 150 µs it tried one thread every few seconds, and failed each time;
a failed reduction now also doubles the wait for the next. The second venue thread gets the reserved CPU that the fourth strategy thread had.

| Each row is one run of 15 to 20 s | Steal, ms/s | p50 / p99 to the venue, ms | `egress` p50 / p99, ms | The primary's cores |
|---|---|---|---|---|
| Merging below 150 µs; the second venue thread is not pinned | 632; 13 | 1.7 / 14; 1.5 / 8.7 | 0.15 / 6.5; 0.14 / 6.8 | 8.9; 8.3 |
| Below 100 µs; it is pinned | 745; 455 | 1.5 / 6.0; 1.4 / 7.2 | 0.14 / 1.0; 0.14 / 1.0 | 7.7; 7.9 |
| One venue thread and two strategy threads, by configuration | 27 | 1.1 / 3.0 | 0.19 / 0.7 | 6.8 |

Seven threads spin even in the last row. The venue threads' limits [were later doubled](thread-layout.md#merging-the-event-stage-and-the-venue-threads-at-the-peak), and that was reverted.

## The timer entries of idle sessions

Each FIX session journals a timer entry of 30 bytes every 200 ms. For 512 sessions that is 2,560 entries and 77 kB a second, or 0.1% of the entries at
the target rate. All timers of a stage read one clock value in a duty cycle and start at the takeover, so they share a batch.

They are kept. The state machine's heartbeat margin and the detection of a venue that does not read both count these ticks, so journaling
only a timer's decisions means moving those rules to the session thread. The cost is 2.8 GB of journal in a ten-hour day, and half of the 5,000 entries a second below which the order
path runs on one thread; a burst of over 100 entries in 20 ms already prevents that.

## What went wrong

- The mutation that hides a halt from idle sessions survived 400 seeds, because a report or a timer entry soon marks a busy session anyway. It needed a
  scenario with a throttle of two requests a second.
- The additional venue threads first took the next entries of `order_path_cpus`. `bench` ends that list with its venues' CPUs, so they would have shared those. They are not pinned.
- Any change of the schedule changes every seed's run. The seeds that were kept because they show an open fault all passed, although two of those faults appeared again in 1,000 other seeds.
