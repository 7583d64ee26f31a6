# Performance of release 0.3.0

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

## Targets

| Measure | Target | Measured | Result |
|---|---|---|---|
| 60 processes: p50 and p99 over Aeron's | 0.5x | 0.58x and 0.61x | Missed |
| 60 processes: p99.9 over Aeron's | 0.5x | 0.28x; 0.81x in the quietest pair | Met by the medians, but not in the quietest pair |
| The primary's cores at 200,000 requests/s | 4 | 8.4 | Missed |
