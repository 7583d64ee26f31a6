# Performance of release 0.3.0

**Most [targets](#targets) are missed.** Four runs at 1,000,000 requests/s broke the one-second limit.

## Method

- **Hardware:** a new virtual machine for each series, with 32 AMD EPYC vCPUs, Linux 6.18 and JDK 25. All three replicas share that host and its disk. Traffic is on loopback.
- **Gateway:** one group, default settings, 60 strategies, the history checker and a new seed in each round. Latency counts from the intended send time.
- **Affinity:** [`bench`](../benchmarks/bench/README.md) reserves CPUs for the order path with `gateway.order_path_cpus`, which is empty by default.
  [Aeron Cluster and the floor](../benchmarks/peer/README.md) are pinned too. The earlier releases have no such setting.
- **Noise:** the hosts had other tenants. *Steal* is the time that all vCPUs together waited for a host CPU, in ms/s. Compare only runs with similar steal.

Latencies are in µs, to the venue. The variants of a series alternated, and every run is listed.

## Series A: 60 strategy processes

Commit `28f0d5d1`, 200,000 requests/s for 30 s in disk mode. No run had a violation or a leader change.

```sh
tools/compare.py --repeats 5 --common="--rate 200000 --duration 30 --strategy-processes 60" --checkout old=../0.1.0 \
    old= gateway= orders=aeron-orders
```

| System | Run | Seed | Steal | p50 | p99 | p99.9 | Maximum | p99 to the ack |
|---|---|---|---|---|---|---|---|---|
| Gateway, 8.3 to 8.4 cores | 1 | 1122 | 2,956 | 1,258 | 5,421 | 8,851 | 19,686 | 6,470 |
| | 2 | 9266 | 231 | 705 | 2,520 | 4,278 | 10,611 | 2,971 |
| | 3 | 25591 | 305 | 738 | 3,440 | 17,920 | 36,301 | 3,872 |
| | 4 | 1365 | 330 | 726 | 2,661 | 4,525 | 11,603 | 3,061 |
| | 5 | 11032 | 69 | 673 | 1,658 | 3,373 | 18,086 | 2,029 |
| | **Median** | | 305 | **726** | **2,661** | **4,525** | 18,086 | 3,061 |
| Aeron Cluster, same job | 1 | 1122 | 2,022 | 2,765 | 13,541 | 27,509 | 41,222 | 13,804 |
| | 2 | 9266 | 196 | 1,225 | 6,812 | 17,482 | 29,540 | 6,926 |
| | 3 | 25591 | 283 | 1,262 | 3,183 | 7,221 | 16,564 | 3,359 |
| | 4 | 1365 | 390 | 1,292 | 4,362 | 16,278 | 20,627 | 4,579 |
| | 5 | 11032 | 46 | 1,174 | 1,953 | 4,190 | 8,102 | 2,093 |
| | **Median** | | 283 | **1,262** | **4,362** | **16,278** | 20,627 | 4,579 |
| Release 0.1.0 (`6971359`), 4.4 cores | 1 | 12935 | 1,710 | 1,223 | 5,216 | 7,603 | 18,278 | 6,074 |
| | 2 | 10727 | 1,015 | 962 | 4,448 | 7,270 | 17,600 | 5,235 |
| | 3 | 26927 | 14 | 733 | 1,293 | 1,989 | 7,776 | 1,864 |
| | 4 | 12255 | 155 | 753 | 2,490 | 4,333 | 10,387 | 3,010 |
| | 5 | 8921 | 332 | 775 | 3,414 | 5,510 | 11,571 | 4,032 |
| | **Median** | | 332 | **775** | **3,414** | **5,510** | 11,571 | 4,032 |

The host was not quiet, and each system's p99 rises with its steal. The quietest pair, run 5, has ratios to Aeron of 0.57, 0.85 and 0.81.

## Series B: against release 0.2.0

Commit `1528b110` against `3a4138e`. The seeds were 27197, 22885 and 27925, and 21737, 15155 and 25464 for 0.2.0. Cells list the three runs in order.
The default is 200,000 requests/s for 12 s in disk mode, from two processes. Both builds used 8.4 to 8.7 cores, and had no safepoint or leader change.

| Variant | Steal | p50 | p99 | p99.9 | Longest wait, ms |
|---|---|---|---|---|---|
| 60 processes | 367; 10; 880 | 828; 630; 906 | 3,328; 1,302; 12,717 | 5,827; 3,262; 25,958 | 21; 11; 32 |
| 0.2.0 | 1,168; 327; 798 | 1,050; 762; 868 | 4,602; 3,210; 3,926 | 6,726; 4,864; 5,862 | 12; 8; 13 |
| Two processes | 25; 3; 38 | 507; 443; 505 | 1,124; 888; 1,450 | 3,968; 2,155; 3,245 | 12; 8; 9 |
| 0.2.0 | 144; 10; 44 | 582; 490; 494 | 2,544; 1,026; 1,328 | 4,954; 22,400; 3,389 | 10; 34; 8 |
| `floor --sync-cpu auto`, 6 s | 0; 0; 0 | 328; 339; 306 | 601; 601; 542 | 759; 804; 740 | |
| Memory mode | 8; 28; 48 | 104; 115; 120 | 258; 268; 248 | 2,218; 1,487; 1,593 | 6; 6; 8 |
| 0.2.0 | 65; 8; 12 | 112; 102; 103 | 295; 247; 238 | 2,475; 1,126; 1,389 | 9; 6; 7 |
| Aeron's echo in memory mode, 6 s | 13; 81; 7 | 63; 62; 58 | 148; 127; 128 | 258; 497; 205 | |
| 800,000/s, 15 s | 185; 231; 1,275 | 1,062; 823; 1,760 | 3,530; 5,459; 5,978 | 6,944; 11,930; 8,883 | 18; 32; 16 |
| 0.2.0 | 61; 7; 30 | 745; 692; 664 | 7,322; 6,227; 3,622 | 61,133; 46,848; 8,602 | 81; 67; 26 |
| 1,000,000/s, 20 s | 135; 30; 293 | 2,638; 4,224; 6,106 | 498,074; 702,874; 783,565 | 518,144; 903,578; 815,514 | 532; **1,095: failed**; 836 |

The failed run had 11,210 waits over one second and 178,525 `ORDER_TOO_OLD` denials. No other run had either, or any other violation.

**Possible regressions.** At 800,000/s, p50 is higher than 0.2.0's in every run, but so is the steal. The engine's `duty` per journal entry was 1,024, 920 and 940 ns,
against 822, 852 and 792. That counts whole duty cycles, so it overstates the cost at saturation. 0.2.0 was not run at 1,000,000/s.
In memory mode, the medians are 4 to 15% higher than 0.2.0's, with overlapping ranges.

## Series C: failover and old retries

Commit `7b36d0ed`, with seeds 17612, 14226 and 4013. Round 1 had very high steal.

`--rate 200000 --duration 30 --chaos --chaos-actions KILL,PAUSE,TRANSFER_PRIMARY` had no violation. Cells are each fault's longest wait in ms.

| Run | Steal | Primary's crash | Primary's freeze | Handover | Standby's crash; freeze | Rejoin after a crash, s | Longest safepoint, ms |
|---|---|---|---|---|---|---|---|
| 1 | 6,110 | 109, 195, 155 | 219 | 93, 214, 92, 59 | 140; 65 | 3.7 to 6.1 | 62 |
| 2 | 10 | 29, 31, 24, 42, 27 | 76, 71, 76, 71, 72, 75 | 13, 11, 9, 11, 8, 11 | None; 29 | 2.5 to 3.9 | 28 |
| 3 | 6 | 29, 36, 38, 33 | 70, 68, 67, 67, 74, 68 | 12, 12, 10, 12 | 15; 4, 8 | 2.7 to 4.5 | 34 |

`aeron-orders --fault KILL --duration 4`, with its 100 ms heartbeat timeout, waited 1,889, 562 and 643 ms, at a steal of 4,444, 5 and 5.

`--rate 1000000 --duration 8 --random-ids --old-retry-rate 150000 --working-orders 900000` **failed in every run**. Its only violations were waits over one second.
The primary changed without an injected fault. The cause was a handover after slow ID lookups, which [has been fixed since](retries.md#handovers-in-a-saturated-group).

| Run | Steal | Achieved rate | p50 | p99 | Longest wait, ms | Violations | `ORDER_TOO_OLD` | Epoch changes |
|---|---|---|---|---|---|---|---|---|
| 1 | 6,208 | 685,917 | 85,094 | 1,725,235 | 12,791 | 3,667,837 | 2,341,122 | 4 |
| 2 | 49 | 972,664 | 5,354 | 560,742 | 3,239 | 267,428 | 411,072 | 2 |
| 3 | 182 | 931,068 | 4,400 | 1,096,090 | 3,708 | 571,656 | 413,690 | 2 |

The early commit `34f609f` alternated with these, at 200,000 requests/s for 8 s, without a violation. Its steal covers the whole command.

| Seed | Steal | p50 | p99 | p99.9 |
|---|---|---|---|---|
| 12357 | 3,325 | 3,830 | 33,792 | 44,083 |
| 15179 | 8 | 646 | 7,661 | 20,045 |
| 11705 | 12 | 705 | 4,355 | 10,950 |

## Series D: with TLS, FIX and the risk limits built

The order path of commit `238fc063`, in plaintext with simulated venues, at 200,000 requests/s for 20 s from 60 processes. It includes a
[change to the venue stage](fix-venue.md#at-200000-requestss) that the next commit reverts. Cells list the three runs in order.

| System | Steal | p50 | p99 | p99.9 |
|---|---|---|---|---|
| Gateway, 8.4 cores | 778; 6; 106 | 894; 630; 705 | 3,683; 1,265; 2,285 | 5,530; 5,725; 5,270 |
| Aeron Cluster, same job | 17; 14; 660 | 1,143; 1,156; 1,431 | 1,740; 1,722; 4,911 | 3,158; 4,194; 21,660 |
| 0.2.0 (`3a4138e`) | 2,034; 55; 4 | 1,130; 688; 653 | 5,299; 1,803; 1,464 | 8,346; 3,962; 6,538 |
| 0.1.0 (`6971359`) | 1,137; 40; 4 | 1,181; 694; 623 | 4,598; 1,621; 1,158 | 6,701; 2,978; 1,704 |
| `34f609f` | Not recorded | 3,392; 909; 909 | 131,379; 77,466; 358,605 | 197,427; 120,218; 651,264 |
| Gateway, 800,000/s for 10 s, two processes | 10; 8; 6 | 1,126; 808; 727 | 4,355; 10,707; 2,590 | 13,542; 51,123; 8,794 |

Steal decides the medians again, this time against the gateway: 0.61, 1.31 and 1.32 times Aeron's. The one quiet pair, run 2, has 0.55, 0.73 and 1.37.
So series A's advantage at p99.9 did not repeat. In its quietest run, 0.1.0 still has a lower p99, and under a third of the p99.9.

## Targets

The targets call for runs of 30 s on a quiet host, and for the worst of 100 faults. Only series A has that duration. Figures are medians unless stated.

| Measure | Target | Measured | Result |
|---|---|---|---|
| 60 processes: p50 and p99 over Aeron's | 0.5x | 0.58x and 0.61x; 0.61x and 1.31x in series D | Missed |
| 60 processes: p99.9 over Aeron's | 0.5x | 0.28x; 1.32x in series D | Missed in each quiet pair |
| 60 processes: p50, p99 and p99.9 over 0.1.0's | 1x | 0.94x, 0.78x and 0.82x; 1.02x, 1.41x and 1.86x in series D | Missed. The lowest p99 and p99.9 are 0.1.0's, with the least steal. |
| Two processes: p50 and p99 over the floor's | 1.25x | 1.5x and 1.9x | Missed |
| Memory mode: p99.9 | 400 µs | 1,593 µs | Missed |
| Memory mode: p50 and p99 over the echo's | 1x | 1.9x and 2.0x | Missed |
| The primary's cores at 200,000 requests/s | 4 | 8.4 | Missed |
| With one silent strategy | 2 | [1.05](thread-layout.md#merging-threads-at-a-low-load) | Met |
| Longest safepoint | 2 ms in 30 minutes | None in 30 s without faults; 28 to 62 ms with restarts | Missed with restarts; 30 minutes not run |
| Rate held with p99 under 10 ms | 2,000,000/s | 800,000/s for 15 s; not 1,000,000/s | Missed |
| p99 with random IDs and old retries at 1,000,000/s | 10 ms | 1,096 ms; every run failed | Missed |
| Worst wait after a crash | 40 ms | 195 ms of 12; 42 in the quiet runs | Missed |
| Worst wait after a freeze | 100 ms | 219 ms of 13; 76 in the quiet runs | Met only in the quiet runs |
| Worst wait after a handover | 10 ms | 214 ms of 14; 13 in the quiet runs | Missed |
| Worst wait on separate machines | 400 ms | [418 ms](packet-loss.md) with a throttled disk, on an earlier build | Missed |

Not measured here: two cores per gateway, and the [state machine's cost](engine-thread-cost.md) at saturation.
