# JIT warm-up

## Problem

A node that starts cold cannot take the peak rate. In an 8 s run at 200,000 requests/s on an idle 32-vCPU machine, p99 was 1.58 s,
which breaks promise 5 without any fault. A standby has the same problem at its first takeover: it has never run the strategy, venue
or primary code, and reconciliation took about 107 ms whether 2,668 or 36,732 requests were in doubt.

## Options

| Option | Result |
|---|---|
| Send warm-up traffic from the benchmark | Not built. It hides the problem, puts orders in the journal, and leaves the standbys cold. |
| Run the simulator at start | Not built. It never calls the JDK's socket code, and compiles for the wrong `Socket` class. |
| JDK 25's ahead-of-time profiles | No replacement, since JDK 17 must work too. Added later to [shorten restarts](restart-time.md). |
| A private cluster in the node's JVM, on loopback TCP and in-memory disks, with a takeover every 400 ms | Chosen. p99 of the first second fell from 1,678 ms to 17 ms (one run each). |

A whole cluster's first start waits for the 8 s. A restarted replica [warms up only its engine](catch-up.md) while it loads, and fully only after it has rejoined, because its group has no
redundancy until then. With fewer than two cores per gateway the warm-up is off, since it would compete with trading.

## The remaining 17 ms

The first guess was deoptimization. A log of one run showed 10 in the primary after time 0, each on a branch that the warm-up had not
taken: a denied cancel, a denied replace, a full queue. `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` removes those, but the
first second's p99 stayed at 14 ms (16 ms without the options, one run each). The second guess, page faults in the venues' and
strategies' heaps, was wrong too: those runs already had pre-touched heaps.

The cause was the kernel's scheduler. After an idle period all threads wake together, often on their waker's core, and a spinning
thread keeps the other waiting until the load balancer moves it.

| Change | First second's p99 (one run each) |
|---|---|
| `Thread.onSpinWait` | 14.7 ms |
| `Thread.yield` in the spin loop | 3.2 ms |
| Threads pinned from outside, disk mode | 5.0 ms |

Yielding was chosen: it needs no native library and no plan of the host's cores.

The trap options stay, as a trade-off. With yielding, the worst delay in the first 100 ms was 7.4 ms with the default limits (one run)
and 3.4 to 6.7 ms with the options, where the start was among a run's worst delays at all. They cost 14% of the engine thread's time ([throughput.md](throughput.md)).

## An open problem: more runnable threads than cores

With each of 60 strategies in its own JVM, at 200,000 requests/s for 30 s, one run on an idle machine had a p99 of 16 ms. On another machine,
one run waited up to 1.6 s at its start, and one that overlapped a build and a second cluster waited up to 8.3 s. Neither had a fault. In the
1.6 s run the strategies sent on time, so the delay was in the cluster. A yielding thread may lose its core for long when others are runnable;
that was not tested.

## An idle strategy suspended the warm-up

A primary suspended its warm-up while it heard any strategy, so one that logged on before the open left it cold. The local cluster and the multi-host
runner hid that with `--warm-up-first`. It is now suspended only above 10,000 entries/s, where real traffic compiles the same code.

Rejected: suspending at the first order, since a trickle leaves the code cold too; and `--warm-up-first` in the systemd unit, which would
delay every recovery by 8 s. The first peak on [separate machines](packet-loss.md#every-run) waited 551 ms to over a second in six runs before, and 49 to 121 ms in eleven
after. A peak within the first 10 s of a gateway's start still meets partly cold code, and was not measured.

## The demo on a small, busy machine

On 2-vCPU virtual machines, alone, beside a loop of `dd conv=fsync`, or beside that and a busy loop. Steal was 0.1 to 3.7 s per run of 36 to 93 s.

| Variant, each including the previous | Passed | Longest wait after the kill, ms |
|---|---|---|
| Before | 3 of 8 | 571 to over 1,000 |
| Only the first compiler, in every JVM | 5 of 6 | 103 to 531, and one over 1,000 |
| The journals in `/dev/shm` | 21 of 24 | 5 to 2,512 |
| **Six strategies for each idle core, so 12 instead of 60** | 18 of 18, all beside `dd` | At most 910, the freeze included |

The first six runs of the third variant all passed, which was misleading. In its failures the CPUs were saturated before any fault: 60 strategies exchange
7,200 heartbeats a second with the replicas. The margin is still small. The first two changes apply below eight idle cores, and the demo says when its
journals are in memory. Six more runs were lost because their directory was moved while they ran, and two were stopped.

## The compiler does not explain the engine's cost

Over FIX, the engine took 3.5 µs a request in a cluster and 1.5 in the microbenchmark. The suspects were the trap limits of 0, and profiles that the warm-up
had trained on other traffic. **Both guesses were wrong.**

A standby replayed one FIX journal of 4.6 million requests, with a million working orders and 16 sessions, on three CPUs of a machine with a load average of about 40.
The figures are the engine thread's CPU time for a request, in µs, as the mean of the journal's last two quarters. The variants alternated, twice.

| Before the replay | Trap limits of 0 | `PerMethodTrapLimit=1` | The JVM's defaults |
|---|---|---|---|
| Only the short warm-up, which had no FIX | 1.7; 2.1 | 1.8; 1.4 | 1.8; 1.7 |
| The full warm-up of 8 s | 1.9; 1.9 | 1.8; 1.9 | 2.1; 1.7 |

No variant differs by more than two runs of one variant do, and their profiles have the same shape. At 200,000 requests/s on a 32-vCPU host, with steal of 700 to 2,700 ms/s:

| One run each, two with limits of 0 | Trap limits of 0 | `PerMethodTrapLimit=1` | The JVM's defaults |
|---|---|---|---|
| The engine's CPU time in the two replicas that did not crash first, % | 71 and 72; 69 and 73 | 66 and 71 | 66 and 69 |
| Longest wait in the first second, ms | 32; 25 | 59 | **557** |
| The new primary's epoch start after a crash, ms | 3; 2 | **61** | 2 |

So the limits cost about 5% of the engine's time and prevent stalls of half a second, and they stay. The same compiled code takes 1.8 µs in a replay and 3.5 µs in a
current standby, which sends nothing. The difference lies in the short batches of live traffic and in sharing physical cores; those two were not separated.

Not built, since nothing was left for them to gain: `CompileCommand` directives, and a warm-up with the real cluster's mix.

## Paths that stayed cold

A profile of a primary's first 3 s at 450,000 requests/s showed unsolicited cancels and timers in the interpreter, and fills and a snapshot's copy-on-write in C1's code. The generated
requests now include IOC orders, complete fills, long batches, timers and snapshots, and the full warm-up repeats them for 2 s before its cluster starts. The effect on that profile was not measured.
