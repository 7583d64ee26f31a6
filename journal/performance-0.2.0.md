# Performance of release 0.2.0

All figures here describe release 0.2.0 or a build shortly before it. [performance.md](../docs/internals/performance.md) has the current ones.

At 200,000 requests/s in disk mode with 60 strategy processes, an order reaches its venue in 630 µs at p50 and 1,493 µs at p99.
Aeron Cluster takes 1,194 and 1,843 µs for the same job. **Most [targets](#targets) are missed.**

## Method

These commands run the same workloads. `../previous` is a checkout of release 0.1.0.

```sh
tools/compare.py --common="--rate 200000 --duration 10 --durability disk" --checkout old=../previous --checkout old60=../previous \
    old= "old60=--strategy-processes 60" gateway= "gateway60=--strategy-processes 60" \
    echo=aeron "orders=aeron-orders --strategy-processes 60" "floor=floor --sync-cpu auto"
bin/rakestone bench --output /tmp/rate --rate 900000 --duration 30
bin/rakestone bench --output /tmp/chaos --rate 200000 --duration 15 --chaos --chaos-actions KILL,PAUSE
```

- **Hardware:** virtual machines with 32 AMD EPYC vCPUs, 125 GiB, Linux 6.18 and JDK 25. All three replicas share one host and one
  single-queue ext4 virtual disk. Traffic is on loopback. The throughput and failover runs used a second machine.
- **Gateway:** commit `0db362e`, against `6971359` for release 0.1.0. One group, default settings, 60 strategies and the history checker.
  Latency counts from the intended send time. See [benchmarking.md](../benchmarks/bench/README.md).
- **Affinity:** `journal_affinity` pins the journal threads to the disk's interrupt CPU, as `--sync-cpu` does for the floor. On an earlier build
  it [cut p99 by 60%, but made Aeron slower](journal-cpu.md#in-the-cluster), so Aeron runs without it.
- **Peers:** Aeron Cluster 1.49.3 and the floor, a bare group commit, with pinned threads. See [the peer benchmark](../benchmarks/peer/README.md).
- **Noise:** the hosts had other tenants. *Steal* is the time that all vCPUs together waited for a host CPU, in ms/s. Compare only runs with similar steal.

Latencies are in µs. Cells list three alternating runs in order, and single figures are medians. No run had a violation, or a leader change
without a fault, unless stated.

## 200,000 requests/s

| To the venue | Steal | p50 | p99 | p99.9 | Worst |
|---|---|---|---|---|---|
| **Gateway, 60 processes** | 8,167; 9; 7 | 3,373; 630; 572 | 22,464; 1,434; 1,493 | 47,462; 4,029; 5,818 | 82,278 |
| Release 0.1.0, 60 processes | 1,190; 551; 6 | 1,080; 930; 664 | 5,168; 3,952; 1,257 | 11,482; 5,907; 3,773 | 24,538 |
| Aeron, same job, 60 processes | 5,239; 18; 13 | 4,059; 1,194; 1,089 | 13,615; 1,843; 1,708 | 19,382; 4,469; 4,469 | 29,901 |
| **Gateway, two processes** | 1,409; 10; 3 | 840; 488; 441 | 5,347; 868; 780 | 9,114; 2,627; 2,450 | 14,336 |
| Release 0.1.0, two processes | 3,314; 205; 4 | 1,914; 633; 510 | 19,610; 3,472; 972 | 45,824; 7,258; 1,706 | 60,058 |
| Aeron echo, round trip | 1,429; 3; 2 | 2,163; 765; 773 | 7,959; 1,333; 1,989 | 14,295; 4,248; 12,788 | 21,905 |
| Floor | 2; 1; 1 | 415; 280; 282 | 758; 528; 496 | 1,497; 915; 667 | 5,534 |

| Other measures | p99 to the ack | p99 from a fill to its strategy | `gateway_cpu_cores` |
|---|---|---|---|
| **Gateway, 60 processes** | 28,442; 1,683; 1,806 | 20,275; 1,434; 1,455 | 8.5 |
| Release 0.1.0, 60 processes | 6,259; 4,560; 1,741 | 5,642; 4,416; 1,632 | 4.4 |
| Aeron, same job, 60 processes | 14,721; 1,988; 1,848 | 12,993; 1,851; 1,756 | |
| **Gateway, two processes** | 5,526; 984; 865 | 4,749; 955; 858 | 8.5 |
| Release 0.1.0, two processes | 22,221; 3,754; 1,259 | 14,170; 3,683; 1,282 | 4.4 |

Only the third runs had low steal for both builds. There, p50 is 14% lower than release 0.1.0's. p99 is 20% lower with two processes,
but **19% higher with 60**, and p99.9 is 44 to 54% higher.

## Throughput

900,000 requests/s for 30 s in disk mode, to the venue. The gateways wrote 299 to 316 bytes per request.

| Run | Steal | Achieved rate | p50 | p99 | p99.9 | Longest wait | Checker |
|---|---|---|---|---|---|---|---|
| 1 | 433 | 899,980 | 847 | 251,085 | 536,166 | 569 ms | Passed |
| 2 | 1,340 | 899,815 | 1,771 | 1,001,062 | 1,013,350 | Not measured | **Failed:** 960,926 waits over one second; no other kind of violation |
| 3 | 5 | 899,996 | 702 | 3,253 | 7,155 | 30 ms | Passed |

Run 2 reported a longest wait of 29 s. That was no real wait: the checker counted an `ORDER_TOO_OLD` denial as waiting until the end of the run.

## Failover

Each fault's `max_wait_ms` at 200,000 requests/s in disk mode, over three runs of 15 s. Steal was 478, 31 and 53 ms/s, and 17, 24 and 5 for release 0.1.0.

| Fault | Count | Median / worst, ms | Release 0.1.0: count | Median / worst, ms |
|---|---|---|---|---|
| `KILL` of the primary | 9 | 39 / 52 | 11 | 38 / 57 |
| `PAUSE` of the primary | 6 | 79 / 136 | 6 | 78 / 98 |
| `PAUSE` of a standby | 3 | 11 / 11 | 3 | 11 / 13 |

A killed gateway rejoined 2.4 to 3.9 s after its restart.

## Stages

To the venue, in the third runs at 200,000 requests/s. The gateway has 60 strategy processes, and the floor has one connection.
[benchmarking.md](../benchmarks/bench/README.md) defines the stages.

| Stage | Mean | p50 | p99 | Mean in the slowest 1% | The floor's nearest stage: p50 / p99 |
|---|---|---|---|---|---|
| `send_lag` | 110 | 88 | 448 | 364 | `client_send`: 3 / 9 |
| `ingress` | 44 | 31 | 220 | 270 | `primary_read`: 21 / 46 |
| `sequence` | 12 | 11 | 39 | 12 | |
| `replicate` | 12 | 12 | 34 | 11 | `standby_read`: 8 / 19 |
| `write_queue` | 128 | 114 | 363 | 580 | `sync_start`: 67 / 210 |
| `sync` | 235 | 222 | 483 | 317 | `sync_end`: 155 / 305 |
| `acknowledge` | 3 | 2 | 14 | 2 | |
| `commit` | 17 | 16 | 48 | 16 | `commit`: 16 / 36 |
| `apply_queue` | 25 | 6 | 84 | 1,335 | |
| `apply` | 4 | 3 | 19 | 8 | |
| `egress` | 32 | 26 | 82 | 260 | `venue_read`: 10 / 18 |

The shared disk (`write_queue` and `sync`) takes 58% of the mean, and the strategies' `send_lag` 18%. In the slowest 1%, the largest stage was
`apply_queue` in this run and `egress`, at 966 µs, in the second.

## Targets

The latency targets call for five runs of 30 s. These are three of 10 s, one of them on a contended host.

| Measure | Target | Measured | Result |
|---|---|---|---|
| p50, two processes | 0.5x the echo, or 1.2x the floor | 0.63x; 1.7x | Missed |
| p99 and p99.9, two processes | The same | 0.44x and 0.21x the echo; 0.65x and 0.62x in the second runs | Met by the medians, but in only one pair of three |
| p50, p99 and p99.9, 60 processes | 0.5x Aeron with the same job | 0.53x, 0.81x and 1.3x | Missed |
| p99, 60 processes | 1.5x that of two | 1.7x | Missed |
| p99 against release 0.1.0, third runs | No worse | 0.80x with two processes; 1.19x with 60 | Missed with 60 |
| p99 to the ack and from a fill | 1.25x p99 to the venue | At most 1.21x | Met |
| p99 of the first second's waits | 1.5x p99 to the venue | 1.6x with two processes; 2.6x with 60 | Missed |
| Rate held for 30 s with p99 under 10 ms | 2,000,000/s | 900,000/s in one run of three; no other rate was run | Missed |
| Worst wait after a crash | 50 ms | 52 ms | Missed |
| Worst wait after a freeze | 135 ms | 136 ms | Missed |

These runs do not cover memory mode, bursts, floods, partitions, handovers, restricted cores or Aeron's failover.
[Release 0.1.0's measurements](performance-0.1.0.md) do.

## The engine and admin commands

The state machine takes about 200 ns of CPU time per request or report with 20,000 working orders, and 250 ns with random IDs
and a million, on a busy shared machine ([method](state-machine-order-path.md#result)).

The table is for the engine alone, with one million working orders, 60 accounts and 3,000 skewed symbols. It has elapsed times over
three runs, on JDK 25 and eight shared vCPUs of an AMD EPYC virtual machine, so they include waiting for a core.

| Operation | Median | Range |
|---|---|---|
| Producing 64 KiB of a 41 MiB snapshot, on average | 112 µs | 83 to 232 µs |
| Loading that snapshot | 515 ms | 385 to 677 ms |

The longest step of an admin command, in CPU time before the JIT has compiled it, with one million working orders. These are three runs
of `CommandBenchmark` on eight shared vCPUs; use that class in the command below, with a heap of 3 GiB.

| Command | Longest step |
|---|---|
| `limits apply`, 262,144 rows | 3 to 8 ms |
| `positions load`, 262,144 rows | 15 to 19 ms |
| `symbols apply`, 30,000 rows; with every band raised | 7 to 10; 13 to 15 ms |
| One page of `limits show` or `exposure`; `limits history` | 3 to 6; 7 to 8 ms |
| `kill` | 3 to 12 ms |
| A state image of all the orders (two runs on a shared 32-core machine) | 1.3 ms |
| `config apply`, 600 strategies | 6 to 7 ms |

`EntryWorkBenchmark`, with a heap of 6 GiB, measures compiled code. This is one run on JDK 25 and a shared 32-core machine.

| Operation | Longest entry |
|---|---|
| Cancel-all of a million orders | 0.2 ms |
| 16,384 pending replaces of one order | 1.0 ms |
| A cut of 30,000 overrides of a shared account; of its default position limit | 1.7; 5.1 ms |
| Adding those overrides | 6.1 ms |
| `day close` after a million orders; `day open` with 30,000 positions | 1.5; 1.5 ms |

```
mvn -q -pl core/engine -am -Dquick test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath
java @conf/node.jvm.options @conf/gateway.jvm.options -Xms2g -Xmx2g \
  -cp core/engine/target/classes:core/engine/target/test-classes:$(cat core/engine/target/classpath) com.rakestone.engine.EngineBenchmark
```

## The kill switch

Five kills of a strategy with 100,000 working orders, while the others sent 160,000 to 200,000 requests/s:

| From sending the kill to the primary until | Without a flood | With a flood of 500,000/s more |
|---|---|---|
| It has its journal position, after which every order in its scope is denied | 1.3 to 3.5 ms | 1.5 to 3.4 ms |
| The operator has the reply | 4 to 13 ms | 6 to 12 ms |
| The strategy has the venues' confirmation of the last cancel | 61 to 81 ms | 84 to 114 ms |

A kill queues 8,192 cancels about every 5 ms, and `resume` waits for the last of them.
The `kill` command also starts a JVM and finds the primary first. To measure:

```sh
bin/rakestone cluster start --dir /tmp/cluster && export RAKESTONE_CONFIG=/tmp/cluster/cluster.toml
bin/rakestone limits set --account ACCOUNT1 --max-orders-per-second 1000000
bin/rakestone load --rate 200000 --flood-rate 500000 --duration 20 --first-strategy 2 &    # wait for its first progress line
java @conf/node.jvm.options -cp 'server/cli/target/lib/*:server/cli/target/test-classes' com.rakestone.cli.KillSwitchBenchmark $RAKESTONE_CONFIG 1
```

A strategy's own cancel-all or cancel-on-disconnect queues 4,096 cancels about every 5 ms. Its later requests wait for the last of them.

## Files and restarts under load

These figures and those of the kill switch are from one shared 32-vCPU virtual machine, at load averages of 20 to 100.

Files of limits, symbols and positions can be applied while trading. Their rows are journaled between orders, at up to 128,000 entries/s,
and the file takes effect at one journal index. With a whole
cluster on eight contended cores at 5,000 requests/s, `limits apply` of 180,000 overrides took 8 to 14 s, reading the file included, and
caused no takeover in any layout.

In one run at 200,000 requests/s, all three replicas were restarted under load. `verify` found none of 11,020,093 requests and 322,782 fills
lost or duplicated. The wait for an ack was 2.0 ms at p99, and at most 14.9 ms.

## Bytes per request

Each replica stores everything. These sizes are from three runs of the generated workload at 200,000 requests/s, which makes 2.07 journal
entries per request. Prices and IDs that are less regular compress less.

| Files | Bytes per request | Kept |
|---|---|---|
| Archives | 35 to 36 | Until you delete them |
| Event files | 23 to 24 | Through the next day with trading, so allow for two days |
| Journal segments | 105 to 385 | For two snapshot intervals. Each write is padded to 4 KiB, so more frequent syncs take more. |

## Layouts on separate machines

These come from `load` on 8-core AMD EPYC virtual machines, one for each gateway, four for the venues and four for the strategies. Their
network is tunneled, with a round trip of at least 2 ms, and their speed varies between machines and minutes. A wait ends at the receipt
of the venue's answer. [journal/topology.md](topology.md) has the runs.

| `per-venue`, 200,000 requests/s, three runs of 12 s each | No fault | One group's primary killed and restarted |
|---|---|---|
| Longest wait | 82 to 135 ms | 118 to 188 ms |
| p99 to the ack, by group and strategy host | 16 to 51 ms | In the other groups, at most 1.36 times as high |
| False denials | 0 | 0 |

Accounts that stay at their limits cost more. With 10% of the orders for 16 such accounts, a wait limit of 400 ms, and 4 cores for the gateways of groups 2 to 4,
the p99 wait was 68 to 84 ms and the longest outside a fault 450 ms. With every group reachable, 75 of 32 million requests got `ALLOCATION_UNAVAILABLE`,
in a run with seven failovers. The default of 200 ms [denies more such orders](allocations.md#the-wait-limit).
[Testing](performance-0.1.0.md#faults-on-separate-machines) has the waits for each fault.

A run of 20 s *holds* if no wait exceeds one second while every group's primary is killed in the middle and restarted.

| `per-account`, with 16 sessions and 150 strategies in each group, 30,000 symbols | Requests/s | Runs that held | Longest wait in each run (ms) |
|---|---|---|---|
| One group, on each of the four sets of machines | 275,000 | 5 of 6 | 175, 242, 264, 269, 429 and 1,055 |
| One group | 300,000 | 1 of 2 | 261 and 4,640 |
| Four groups, on other machines, with one primary killed | 800,000 | 3 of 3 | 371, 664 and 879 |
| Four groups | 900,000 | 2 of 3 | 177, 478 and 3,749 |
| Four groups | 1,000,000 | 2 of 3 | 336, 918 and 7,550 |

So four groups answer 3.6 times one group's 275,000 requests/s, but have held only 2.9 times in every run. `verify` found no other
violation at 1,000,000/s. The table omits three runs that failed on one machine before its replacement. A primary's machine uses 6 cores
and a standby's 3 to 4, spinning included. The bottleneck is the packet rate of the primary's machine, whose one tunnel thread is 77 to 97% busy.

Twelve gateways need more than a small machine. On one idle 8-core host, `bench --layout per-venue --chaos --rate 1000` keeps every promise.
At 10,000 requests/s, orders waited up to 7 s during the first 15 s.

## Audit commands

The journal had 48 million entries, from `load --rate 400000 --duration 60` on a local cluster, in archives and segments. Each range
covers three runs with `RAKESTONE_JAVA_OPTIONS=-Xmx512m`, on a shared machine with 32 AMD EPYC cores and a load average of 18 or more.

| Command | Time | Result |
|---|---|---|
| `reconcile` | 80 to 115 s | 22.3 million requests and 24.0 million reports compared |
| `order explain` | 71 to 103 s | The ID of a cancel or replace takes a second replay |
| `audit export` | 133 to 182 s | 72 million rows, 9.2 GB |

Groups are replayed one at a time, on one thread. Memory follows the engine's open orders and positions, not the journal's length.
The temporary files take about 11 bytes per entry. [Audit by replay](audit-replay.md) has the reasons for this design.

## The Python client

```sh
python python/examples/benchmark.py --config cluster/cluster.toml --rate 20000 --duration 3
```

One client alternates new orders and cancels against a local cluster with disk durability. Latency runs from the intended send
time to the ack. Each range covers three runs with CPython 3.11.7.

| Offered requests/s | Achieved | p50 | p99 |
|---|---|---|---|
| 1,000 | 1,000 | 0.35 to 0.46 ms | 0.66 to 4.1 ms |
| 20,000 | 19,998 | 0.36 to 0.38 ms | 0.88 to 3.1 ms |
| 300,000, to saturate it | 64,000 to 81,000 | | |

The cluster and the client shared eight vCPUs of an AMD EPYC virtual machine with other work. The journals were on tmpfs, so add
the time of a synced write on your disk.

## The event store

The store alone, with 60 skewed strategies, JDK 17, on a shared 32-vCPU virtual machine that was running builds. A request
is one lookup and two appends on one thread; times include generating it. The random-ID figures are without the 32 MiB filter, which is full at that size.

| | Increasing, 25 million requests | Random, 250 million requests (one run) |
|---|---|---|
| Time per request | 133 to 228 ns | 1.4 µs at first, 2.1 µs at the end |
| Rate held | 2,000,000/s (the offered rate) | 470,000/s or more in each fifth |
| Anonymous memory of the process | 209 to 220 MiB | 232 to 239 MiB |
| Open from a capture | 50 to 167 ms | 220 ms |
| Lookup of an old ID | 0.15 to 0.38 ms, 0.7 reads | 0.83 ms, 3.1 reads |
| Replay from disk | 630,000 to 690,000 events/s | 760,000 events/s |

A capture usually took 0.4 to 0.6 ms on a pre-touched heap; the first took 4.8 ms and one other 2.9 ms.

```
mvn -q -pl core/eventstore -am test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath
java -Xms400m -Xmx400m --add-opens=java.base/jdk.internal.misc=ALL-UNNAMED \
  -cp "core/eventstore/target/classes:core/eventstore/target/test-classes:$(cat core/eventstore/target/classpath)" \
  com.rakestone.eventstore.EventStoreBenchmark core/eventstore/target/benchmark INCREASING 25000000 2000000
```

With lookups on other threads, as in a gateway, the store held 4,200,000 events/s with increasing IDs, and 1,000,000 requests/s with
random IDs and 15% retries ([figures](event-stage.md#the-event-store)):

```sh
benchmarks/micro/run --main com.rakestone.eventstore.EventRateBenchmark /tmp/events random 1000000 15 9
```

## The history checker

Allow 140 bytes of heap for each request, and more if one strategy sends over a fifth of them. Measured on a shared 32-vCPU
AMD EPYC virtual machine with a load average of 17 to 31, on JDK 17, with 60 skewed strategies:

| History | Resources | Time |
|---|---|---|
| 200 requests in memory | One thread | 0.9 ms (median of 10,000) |
| 3 million requests in memory | 4 CPUs | 6.3 to 7.0 s; 6.5 to 8.5 s with random IDs |
| 3 million requests from CSV (947 MiB) | 4 CPUs | 13.6 to 17.4 s |
| 60 million requests in memory | 32 CPUs, 8 GiB heap | 79 s (one run) |

Each file is parsed by one thread, so a history split into subdirectories is read in parallel. The figures come from
`com.rakestone.checker.CheckerBenchmark REQUEST_COUNT increasing|random RUN_COUNT [CSV_DIRECTORY]`, on the test class path
of module `checker`.

## Simulator seeds

On commit `c138c47`, one of 102,000 seeds failed: 68,400 were in `shared`, 20,400 in `per-account` and 13,200 in `per-venue`. In seed 80112311, a moved
replica's old process restarts before `move-replica` has reached the peers, so the new process is excluded and must be rebuilt. Nothing is lost.
Each of the 51 patches in `tools/mutations` removes a safety rule, and was detected on that commit. The journal lists what the [faults](simulation.md) and the
[operations](simulated-operator.md) have found.

## Old retries

With `bench --rate 170000 --random-ids --old-retry-rate 25000 --duration 20` on a 32-vCPU virtual machine, p99 to the venue was
2.1 to 7.5 ms and the longest wait 125 ms in [three runs](retries.md#measurements). That history fits in the page cache. In
one that does not, an old retry costs about three disk reads.
