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

A whole cluster's first start waits for the 8 s. A restarted replica warms up for 1 s while it loads, and fully only after it has rejoined, because its group has no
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
