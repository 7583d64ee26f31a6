# The load generator

## Problem

The headline figure is a p99 near one millisecond at 200,000 requests/s, and the highest target is 2,000,000 requests/s.
The generator shares the cores and the one disk with the cluster. If it is late, pauses for a collection or writes to that
disk, its own delay is reported as the gateway's. It must also record every event, because the checker works from them.

## Design

| Decision | Alternative | Why |
|---|---|---|
| Open loop; latency from the intended time | Wait for answers | A closed loop sends less during an outage, and so hides it. |
| Split the trace into binary files before time 0 | Parse or generate in the send loop | Generating and splitting cost 620 to 1,650 ns a request; 2,000,000/s leaves one thread 500 ns. Bad input also fails before anything is sent. |
| One file and cursor per strategy | One per thread | A back-pressured strategy would hold up its thread's others. Threads can also be balanced after the single pass, from real counts. |
| Variable-length differences | Fixed records | Measured: 16.7 bytes per request, and 25 for its 2.1 events. So 60 million requests need 2.5 GB of tmpfs. |
| Warm up against a private gateway, on real sockets, with failovers | Warm up against the cluster | That would put requests in the history and warm the gateways too. |
| Stop the venues for the final cut | Cut the ledgers at the gateway's last report | The gateway's own claim would hide a lost fill at the end. |
| Copy disks before time 0, then swap by rename | Copy under load | A copy competes with the journals, and is not a state that a crash could leave. |
| Proxy only the links that a fault needs | Proxy every link | Runs without network faults pay nothing. |

The alternatives in this table were reasoned about, not built.

## Measurements

The send loop was run alone: 60 clients on six spinning threads, against stand-in gateways in the same JVM that answer at
once. JDK 25, 32 vCPUs. **The machine was shared and overloaded**, and each row is one run, so the tails are mostly
descheduling. They are upper bounds, and the send lag on an idle machine is still to be measured.

| Run | Load average | Achieved rate | Send lag p50, p90, p99 (µs) | Allocated after the first second |
|---|---|---|---|---|
| 2,000,000/s for 4 s | 51 | 1,808,332 | 24,486, 340,992, 1,679,360 | 42 MB |
| The same with `-XX:AutoBoxCacheMax` | 52 | 1,999,870 | 50, 170, 55,347 | 0.21 MB |
| 200,000/s for 3 s | 51 | 199,454 | 1.6, 1,742, 11,014 | 3.7 MB |
| The same with `-XX:AutoBoxCacheMax` | 52 | 199,882 | 1.2, 15, 3,357 | 0.25 MB |
| 200,000/s for 2 s, without the warm-up | over 120 | 198,226 | 631, 10,502, 40,576 | 0.09 MB |
| The same with the warm-up | over 120 | 197,960 | 242, 3,434, 9,325 | 0.18 MB |

In the first row the six threads got only 2.9 cores, against 5.9 in the second. So the option explains the allocation column,
not the lag.

## Wrong guesses

- "The loop allocates nothing." Its own code does not, but it allocated about 7 bytes per request. The suspect was the JDK's
  selector, boxing file descriptors above 127. Raising the `Integer` cache removed 99% of it, and what remains does not grow
  with the rate. Every node now has the option.
- `load` first ran every check that needs no ledger. Its second run on one day reported sequence gaps, because that history
  does not start at sequence 1. It now checks only that each request was answered, and leaves the rest to `verify`.
- The demo first chose its rate from the core count, up to 200,000/s. With a load average of 31 from other work, it achieved
  112,000/s, waits reached 23 s, and it took 72 s. It now counts idle cores and stops at 50,000/s.
- The demo first froze the second primary at a fixed time, 10 s after the killed one was restarted. On two contended cores the
  restart took 14 s, so the freeze removed the quorum for 3.5 s. The freeze now waits for the rejoin.
- With 8 of 26 chaos faults needing a restart, and restarts taking 12 s on the overloaded machine, a 40 s run had six faults.
  Restarts are now 8 of 62; `--chaos-actions` selects them alone.

## A process per strategy

With 60 processes beside the cluster on 32 cores, p99 to the venue was 8 to 12 ms, ten times that of two processes. The per-second
series showed two causes, both outside the gateway:

- **The strategies' optimizing compilers.** The first two seconds had a p99 of 20 to 46 ms. With only C1, the first second had 7 ms.
- **Preemption.** The primary's strategy threads got only 70% of a core. In one run on 24 cores, three placements alternated every 5 s:

| Placement | p99 of a typical second, ms |
|---|---|
| Unrestricted | 4.2 |
| The nodes' spinning threads at nice -10, which needs a privilege | 3.2 |
| **Strategies on 11 of the 24 CPUs** | 1.5 |

Restricting the nodes to the other 13 CPUs as well showed no further gain in one run. Parking for 400 µs instead of 100 left the strategies at
8.9 cores against 9.0, and would timestamp events later, so it was not adopted.

`bench` now uses C1 and 45% of the CPUs when there are many processes. This changes the measurement, not the gateway. Alternating runs of
8 s on 32 cores, with p99 to the venue in ms:

| Host steal, ms/s | Neither | C1 | Affinity | Both |
|---|---|---|---|---|
| Means of 12 to 365 | 7.0, 5.9, 6.9 | | | **1.4, 2.5, 0.8** |
| Means of 3 to 810 | 11.0, 9.2, 8.8 | | 19.5, 27.8, 17.8 | |
| Means of 85 to 2,440 | | 6.8, 7.6, 5.4 | | 8.1, 3.9, 1.5 |
| Means of 2,300 to 8,900 | 14.2, 31.5, 31.7 | 8.8, 12.6, 9.8 | | 6.1, 8.0, 9.4 |

The affinity column was an accident. The first version read the core count under the restricted affinity, and so omitted C1. Sixty
optimizing compilers then saturated 14 CPUs for six seconds. On 24 cores that version had a p99 of 864 ms, which was wrongly attributed to steal.

## 600 strategies at 2,000,000 requests/s

`SendLoopBenchmark` runs one of the six threads that `bench` plans for 32 cores, against stand-in gateways, on three vCPUs of an overloaded Xeon. Each of the three
threads that were tried sent its 333,000 requests/s. Socket writes and reads are the largest cost, and they batch as the thread falls behind.

The thread of the busiest strategy was bistable. Its median send lag was either 30 µs or 1.4 to 6.7 ms. After a stall, all 64 strategies have work, so a cycle takes
about a millisecond. The busiest one gets 286 requests in that time, and a visit sent at most 256. It now gets up to eight visits in a cycle while it has that much work.

| Send lag after a backlog of 100 ms, six iterations each, alternating | p90 of a 2 s run, ms |
|---|---|
| One visit | 0.07, 2.3, 3.5, 21, 24, 47 |
| **Up to eight** | 0.08, 0.20, 0.24, 0.44, 2.3, 2.6 |

A higher limit for every visit would not do, because the client also reads at most 1,024 events in a poll.

The work before and after the run delays no request, but it decides how long a run takes:

| Phase | CPU time for a request, one run each | For 120 million, extrapolated |
|---|---|---|
| Generating and splitting, on one thread | 696 ns; **489** with a guide table instead of binary searches. With five million working orders, 819 and 639. The traces are identical. | 60 to 80 s |
| Checking, in `CheckerBenchmark` with 10 million requests | 4.7 µs, with a flat profile | 9.5 CPU-minutes. The join of the busiest strategy, with 14% of the requests, is one task of about 35 s. |

No run of that size was made.
