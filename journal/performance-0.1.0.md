# Performance of release 0.1.0

All figures, targets and bottlenecks here describe release 0.1.0. [performance.md](../docs/internals/performance.md) has the current ones.

At 200,000 requests/s in disk mode, an order reaches its venue in 466 µs at p50 and 867 µs at p99. Aeron Cluster's round trip
on the same machine takes 821 and 1,288 µs. A failover's median wait is 6 to 13 times shorter than Aeron's outage.
**Most latency and throughput [targets](#targets) are missed**, and Aeron is faster in memory mode.

## Method

```sh
tools/compare.py --common="--rate 200000 --durability disk" \
    "gateway=--duration 20" "peer=aeron --duration 15" "floor=floor --duration 8"
```

- **Hardware:** virtual machines with 32 AMD EPYC vCPUs, 125 GiB, Linux 6.18 and one single-queue ext4 virtual disk, which all three
  replicas share. Traffic is on loopback. The gateway ran on JDK 25, and the peer and the floor on JDK 17, because Aeron 1.47.4 does not start on 25.
- **Gateway:** commit `7d646b5`, one group, 60 strategy connections in two processes, skewed traffic, risk checks and the history
  checker. Latency counts from the intended send time, from the first request. See [benchmarking.md](../benchmarks/bench/README.md).
- **Peer and floor:** an Aeron Cluster echo service, and a bare three-process group commit. Both have one connection, even pacing,
  no order logic and an unmeasured warm-up. See [the peer benchmark](../benchmarks/peer/README.md).
- **Noise:** the machines ran nothing else, but their hosts had other tenants. *Steal* is the time that all vCPUs together waited for a
  host CPU. It was at most 5 ms/s in the gateway's runs unless stated. With 1,100 ms/s, p99 at the peak rate was 4.3 ms.

Latencies are in µs. Cells list three alternating runs in order. No run had a violation or an epoch change unless stated.

## 200,000 requests/s

| Disk mode | p50 | p99 | p99.9 | Worst |
|---|---|---|---|---|
| **Gateway, to the venue** | 489, 466, 459 | 900, 867, 840 | 1,289, 1,170, 1,461 | 4,022 |
| Gateway, to the ack | | 1,210, 1,174, 1,114 | | |
| Gateway, in the first second | | 1,037, 934, 877 | | |
| [`baseline`](baseline.md), to the venue | 870, 661, 622 | 4,317, 4,528, 1,864 | 13,158, 22,144, 18,163 | 40,474 |
| Aeron Cluster, round trip | 873, 784, 821 | 1,452, 1,186, 1,288 | 4,436, 6,291, 2,449 | 19,579 |
| Floor | 444, 447, 402 | 635, 764, 599 | 935, 6,840, 697 | 13,812 |
| Floor with `--sync-cpu` | 294, 310, 279 | 531, 595, 542 | 657, 1,345, 685 | 7,614 |

`--sync-cpu` [makes Aeron slower](journal-cpu.md), so it runs without.

On commit `d75ee27`, three gateway runs of 10 s on another machine had a p99 of 1,020, 884 and 870 µs to the venue.

| Memory mode, 8 s | p50 | p99 | p99.9 | Worst |
|---|---|---|---|---|
| Gateway, to the venue | 142, 120, 106 | 314, 272, 235 | 748, 411, 367 | 4,912 |
| Aeron Cluster, round trip | 54, 58, 49 | 123, 136, 106 | 197, 352, 209 | 5,104 |

## Other workloads and rates

Disk mode, to the venue. These runs have 200,000 requests/s for 8 s:

| `bench` options | p50 | p99 |
|---|---|---|
| `--microbursts` | 564, 578, 498 | 2,008, 1,802, 1,566 |
| `--set gateway.threads=split` | 838, 566, 607 | 1,505, 1,038, 1,113 |
| `--flood-rate 500000`, the other strategies, on commit `4057437` | 1,133, 631, 636 | 2,402, 1,499, 1,436 |
| The runs without a flood that alternated with those | 481, 441, 412 | 911, 862, 797 |
| `--strategy-processes 60`, on commit `48b6097`, with steal of 45, 365 and 14 ms/s | 595, 630, 423 | 1,433, 2,516, 809 |

With a process per strategy, `bench` restricts the strategies to 14 of the 32 CPUs and to the C1 compiler. Without both, p99 is 6 to 12 ms,
and with steal above 4,000 ms/s it is 6 to 9 ms with both ([load-generator.md](load-generator.md#a-process-per-strategy)).
Run strategies on other hosts than the gateways, or on other CPUs with `taskset`.

| Requests/s | Seconds | p50 | p99 | Note |
|---|---|---|---|---|
| 300 | 10 | 416, 346, 358 | 722, 620, 589 | |
| 400,000 | 30 | 925, 746, 782 | 3,064, 1,651, 1,998 | Steal of 11 to 114 ms/s |
| 550,000 | 30 | 1,281, 762, 997 | 1,330,381, 58,624, 392,806 | The rate held. The first run, with steal of 80 ms/s, failed the checker. |
| 700,000 | 30 | 4,915, 1,715, 2,254 | 15,938,355, 1,404,928, 3,176,858 | 617,000 to 700,000/s achieved. Every run failed the checker. |

An offer of 1,000,000 requests/s for 6 s achieved 629,000 to 752,000/s, and also failed. Each failed run had waits of over one second.
Only the violation totals were kept, so other kinds are not ruled out.

![Latency to the venue against the offered rate](latency-by-rate.svg)

## Failover

`max_wait_ms` in two `bench --chaos` runs at 200,000 requests/s in disk mode: 533 takeovers and 132 million requests. They used commit
`e1d0d29` and 24 cores of a shared machine, with a mean steal of 560 and 1,080 ms/s.
[failover-time.md](failover-time.md) has the commands and the phases.

| Fault on the primary | Takeovers | p50 | p90 | Max | Aeron Cluster's outage, ms |
|---|---|---|---|---|---|
| `KILL` | 27 | 46 | 64 | 65, and once **856** | 645, 572, 618 |
| `PAUSE` | 140 | 76 | 83 | 120 | 477, 428, 430 |
| `PARTITION` | 123 | 78 | 90 | 113 | |
| `STALL_THEN_PAUSE`, including 300 ms before the freeze | 47 | 422 | 441 | 513 | |
| `TRANSFER_PRIMARY` | 189 | 11 | 19 | 32 | |
| `TERMINATE` | 7 | 24 | 27 | 27 | |

A third run, on commit `89e6de3` with steal of 93 ms/s, had 520 takeovers and no violation. Its median and longest waits were 71 and 79 ms for
`PAUSE`, 72 and 95 ms for `PARTITION`, and 6 and 24 ms for `TRANSFER_PRIMARY`.

The wait of 856 ms came three seconds after a takeover of 56 ms, when the shared disk took up to 230 ms for each write of all three replicas.
Aeron's figures are from `benchmarks/peer/run aeron --durability memory --duration 4 --fault KILL`, or `STOP`, on another machine of the same kind.

## Targets

Ratios apply to the peer's medians above. Where a disk-mode ratio lies below the floor, the target is 1.15 times the lower floor.

| Measure | Target | Measured | Result |
|---|---|---|---|
| Disk p99, to the venue and to the ack | 0.25x the peer; by the floor, 623 µs | 867 µs (0.67x) and 1,174 µs | Missed |
| Disk p50 | 0.4x; by the floor, 338 µs | 466 µs (0.57x) | Missed |
| Disk p99.9 | 0.4x | 0.33x; but the peer had 1,968 µs on another machine | Met in this comparison |
| p99 with 1 ms bursts | 1.5x steady | 2.1x | Missed |
| p99 of the first second | 1.5x steady | 1.08x | Met |
| p99 at 300 requests/s | No worse than at peak | 620 µs | Met |
| Memory p50 and p99 | 0.8x | 2.2x and 2.2x | Missed |
| Rate held for 30 s with p99 under 10 ms | 2,000,000/s | 400,000/s | Missed |
| Crash, worst of 30 | 50 ms | Median 46 ms; worst of 27, 856 ms | Missed |
| Freeze or partition | 135 ms, or 0.25x: 108 ms | Medians 76 and 78 ms; worst of 263, 120 ms | The worst meets only the first |
| From a freeze with 60,000 in doubt | 200 ms | Median 122 ms, worst 213 ms | Missed by the worst |
| Handover, or SIGTERM | 20 ms | Medians 11 and 24 ms; worst 32 ms | Missed |
| False takeovers | None in 30 minutes, or in the demo on two cores | None in [30 minutes](full-day.md#measuring), or in three demos | Met |
| Others' p99 during a flood | 2x | 2.6x, 1.7x and 1.8x | Met in two of three runs |
| Allocation on the order path | None | None per order, about 1 MiB per snapshot | Met on [an earlier build](throughput.md) |
| Peak rate with four cores per gateway | Held | Held on four CPUs each, where `threads=split` is automatic: p99 9.5, 2.2 and 4.7 ms. Otherwise a primary uses 4.4 cores | Met |
| Idle default cluster | Under 0.5 cores | 0.40, 0.37 and 0.35 cores for all seven processes over 10 s, 20 s after `cluster start` | Met; more on a busy host |

## Stages

At p50 and 200,000 requests/s. The first two rows are differences between the medians above.

| Stage | Gateway | Hardware limit |
|---|---|---|
| Four socket hops, sequencing, risk checks and the venue's read: memory mode | 120 | About 30; the floor takes 55 |
| Waiting for two synced writes, and applying their larger batch: disk mode less memory mode | 346 | 239, the lower floor less those 55 |
| Of that, one synced write, from temporary timestamps on an earlier build | 195 | 94 to 130 in the device |

[order-path-latency.md](order-path-latency.md) has timestamps of each stage on an earlier build.

## Bottlenecks

- **Disk-mode latency:** the three replicas keep their one disk 80 to 90% busy, and it runs one operation at a time. Even the lower floor's
  p99 is 0.42 times the peer's. Without snapshots and archives, p99 is 3% lower.
- **Memory-mode latency:** a socket write takes about 7 µs, and the primary serves 66 sockets from four threads.
- **Rate and bursts:** the primary's engine thread, at about 750 ns per entry, socket I/O included, and two entries per request. Its profile is
  flat ([throughput.md](throughput.md)). More needs [more groups](../docs/operating/layouts.md).
- **A crash:** the kernel frees a killed process's memory for 19 to 35 ms before it closes its sockets.
- **Disk bandwidth** is not the limit: at 400,000 requests/s the gateways write 503 bytes per request, 14% of the disk's 1.4 GB/s.

## Faults on separate machines

These figures are from release 0.1.0, on AMD EPYC virtual machines at 200,000 requests/s: one for each gateway, one for the venues and three for
60 strategies. Group 1 had 8 vCPUs per gateway, and the other groups 4. Traffic passed through tunnels that used the same cores, with a
round trip of at least 2 ms. A tenth of the orders were for accounts at their limits. A wait ends at the receipt of the venue's answer;
the median was 12 to 35 ms. Speed varied between machines, and CPU steal reached 21%. Each figure is one trial unless it is a range.

| Longest wait (ms) after a fault of group 1's primary | `shared` | `per-account`, two groups | `per-venue` |
|---|---|---|---|
| Freeze | 150 | 111 | 423 |
| SIGTERM | 42 | | |
| SIGKILL; while it catches up after a restart | 176; 899 | | |
| Power loss | 390 | 113 | 433 |
| Machine destroyed | 157 | 124 | 389 |
| Its empty replacement catches up | 225 | 80 | 428 |
| Partition from every host | 141 | 126 | 401 |
| Partition from the standbys; the venues; the strategies | 145; 467; 372 | | |
| One-way partition: nothing reaches the strategies | 408 to 591 in six trials | 473 | 877 |
| Loss of 1%, 5% or 30% of its packets | 245, 788, 589 | | |
| Loss of 1% or 5% of every host's packets | 274, 1,567 | | |
| Low disk space; full disk; a standby's full disk | 142; 185; 222 | | |
| Disk limited to 20 operations/s (R10) | 604 | 477 | 484 |
| Disk limited to 100 or 300 operations/s; to 20 MiB/s | 536, 490; 442 | | |
| Handover to a clock that is 5 s ahead, and then jumps back | 96 | 60 | 411 |
| Partition between group 1 and the other groups | | | 431 |
| Power loss on all three, started again after 1 s (R7) | 8,529 | 4,458 | 6,423, with 30% at their limits |

The `per-venue` runs used an [allocation](../docs/operating/layouts.md#allocations) wait of 400 ms, twice the default. `verify` and an
[independent checker](promise-check.md) found no breach of promises 1 to 4 or the retry rule in the 175 million requests of these
eight runs. The waits above one second are in cases that [the limit excludes](../docs/using/guarantees.md#the-one-second-limit).

These machines have little spare capacity at this rate: one restarted standby's state machine lagged for 59 s, until after the load ended. The
one-way partitions in `per-account` and `per-venue` were measured with a detection time about 0.2 s longer, with which `shared` waited up to 1,413 ms.
[Layouts](performance-0.2.0.md#layouts-on-separate-machines) has runs at higher rates.

On one 32-core host, both checkers also passed 40 s of `--chaos` at 200,000 requests/s in each layout. The longest waits while a quorum ran were 483 ms in `shared`,
449 ms in `per-account` and 592 ms in `per-venue`. On eight shared cores, the last two layouts waited up to 3.1 s in their first seconds.
