# Reserving CPUs for the order path

## Problem

In release 0.2.0 a request waited 3 to 8 ms in almost every second, in memory mode too. Aeron Cluster and the floor pin their threads, and
the gateway did not. All figures are at 200,000 requests/s on 32 vCPUs, as p50 / p99 / p99.9 to the venue in µs, from alternating runs.

## Finding the cause

**Wrong guess: a lookup thread waits for a scheduler slice.** Lookups that need only the heap now run on the strategy thread, at most four in a
duty cycle. That removes a handoff, but showed no gain by itself. With 60 processes:

| Lookups | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| On their own thread | 613 / 1,674 / 4,963 | 621 / 1,402 / 3,939 | 584 / 1,757 / 7,014 |
| On the strategy thread | 707 / 1,830 / 7,277 | 634 / 2,510 / 5,949 | 583 / 2,245 / 7,194 |

The scheduler's statistics of the order path's threads showed run-queue waits: the kernel had placed two of them on one CPU. It is worst in the
first second, whose p99 was 3.7 to 7 ms against 1.1 to 1.3 ms in a quiet second. The JVMs logged no deoptimization then.

## Pinning

`gateway.order_path_cpus` gives each thread of the order path one CPU, and moves every other thread of the gateway off those CPUs. A standby pins only
its sequencer. With it, the run-queue waits were about zero.

| Load | Pinned | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| Memory mode, two processes | No | 115 / 355 / 2,304 | 105 / 1,153 / 4,947 | 101 / 703 / 5,898 |
| | Yes | 93 / 250 / 2,181 | 106 / 242 / 2,026 | 90 / 212 / 1,586 |
| Disk, 60 processes | No | 734 / 3,234 / 6,016 | 674 / 1,572 / 4,179 | 683 / 1,987 / 4,918 |
| | Yes | 665 / 2,048 / 5,088 | 647 / 2,538 / 5,325 | 682 / 1,438 / 4,022 |

The gain is clear in memory mode, and within the noise with 60 processes. In those runs other threads could still preempt the venues, so `bench`
now keeps them off the venues' CPUs too.

The setting is empty by default, because only the operator knows which CPUs are free. `bench` sets it from 100,000 requests/s on a host with 30 CPUs.
Its first version started the strategies after it had reduced its own affinity. They inherited 8 CPUs instead of 14, and their mean lag rose from 105 to 250 µs.

## The journal's CPU

A sync takes longer in the cluster than in the floor. The guess was that the three writers, which share the CPU of the disk's interrupts, delay each
other. No scheduling change helped, so the time is the device's:

| Writers | Mean µs for each sync |
|---|---|
| As released | 177 |
| At nice -15 | 172 |
| Spinning at `SCHED_IDLE`, or at a positive nice value | 177, 177 |
| Only one spins | 179 |
| Each on a CPU of its own | 214, 243 |

Reducing the strategies' timer slack gave no clear result either.

## What remains in the tail

In memory mode with pinned threads, each sampled request that took over 0.9 ms was listed with its time and its longest stage. In four runs of 10 s with at
most 64 ms/s of steal, most were sent in the first 0.5 s, and waited 2 to 9 ms. The generator's lag, the venue's read and the engine's queue all had such waits.
They are in separate processes, two of them on reserved CPUs, so the likely cause is the host placing vCPUs that have just become busy. That is not proven.

## The generator's share

`floor --strategy-processes 60` sends from 60 parked processes on the CPUs that `bench` gives its strategies. It sends no answers. Runs of 8 to 15 s in disk mode:

| System | Runs, with their steal in ms/s |
|---|---|
| Floor, one thread reading all sockets | 863 / 1,628 / 3,232 (7); 779 / 1,440 / 2,048 (5); 952 / 1,739 / 3,215 (9) |
| Gateway, four strategy threads | 901 / 3,782 / 5,558 (770); 641 / 1,239 / 2,210 (8); 683 / 1,658 / 13,235 (26) |
| Gateway, two strategy threads | 707 / 1,560 / 2,909 (25); 645 / 1,236 / 2,579 (7); 681 / 1,379 / 2,971 (14) |
| Release 0.1.0 | 946 / 4,080 / 5,958 (567); 727 / 1,439 / 2,557 (17); 636 / 1,146 / 1,683 (8) |
| Floor, four reader threads, on another host | 600 / 1,497 / 3,213 (84); 698 / 3,908 / 6,230 (717); 584 / 1,826 / 3,856 (110) |

The first version of this floor was slower than the gateway, because 200,000 reads a second nearly saturate one thread.

The gateway's quietest run, by stage:

| Stage | Mean, µs | p99, µs | Floor of the mean, µs |
|---|---|---|---|
| The strategy's lag | 112 | 475 | A parked thread's wakeup: about 50 to 100 |
| Ingress | 47 | 221 | One hop: 8 |
| Sequencing and replication | 24 | | One hop: 8 |
| Waiting for the sync in progress | 135 | 417 | Half a sync: 126 |
| Sync | 266 | 549 | 252, with three writers |
| Acknowledgement and commit | 21 | | One hop: 8 |
| The engine's queue, and applying | 22 | | Under 1 |
| Egress | 39 | 102 | One hop: 8 |

The generator and the disk take 513 of 666 µs. So half of Aeron Cluster's latency is at or below what this generator and disk allow.

Two strategy threads save two cores and give the same latency on disk. In memory mode their p50 was 139 to 169 µs against 108 to 134, so four stay the default.
