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
