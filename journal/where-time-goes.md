# Where the time goes

**Over FIX, the peak holds on a quiet host, but not in every run on a shared one.** The typical request takes about twice the limit, and the slowest 1% two to seven times its own.
The engine's thread limits the rate to 300,000 requests/s.

## Release 0.5.0

[The main job](#the-first-rebuild): 31 million requests at 200,000/s, with a crash and a freeze. Commit 6b1f6178 has [merged threads](thread-layout.md#merging-the-event-stage-and-the-venue-threads-at-the-peak),
and 2f440295 is the release's code. They did not alternate. The 0.4.0 column repeats [its runs](#the-first-rebuild), which had QuickFIX/J acceptors.

| By run | 0.4.0 | 6b1f6178 | 2f440295 | Limit or target |
|---|---|---|---|---|
| Steal, ms/s | 3,569; 22; 484 | 24; 1,663; 803 | 2,360; 2,508; 925 | |
| p50 to the venue, ms | 84; 34; 44 | 1.17; 1.52; 1.47 | 1.34; 1.95; 1.38 | 0.57 |
| p90, ms | 1,395; 652; 809 | 1.7; 10; 3.4 | 9.5; 9.1; 4.4 | |
| p99, with the faults, ms | 3,867; 1,668; 1,673 | 8.5; 110; 12 | **52; 291; 162** | 2 |
| The median second's p99 before the faults, ms | 1,163; 392; 714 | 2.3; 4.3; 5.0 | 2.5; 7.2; 3.8 | About 1 |
| Longest wait before the faults, ms | 8,493; 2,687; 3,644 | **587; 649**; 134 | 405; **1,173; over 1,000** | |
| Longest wait in the crash, ms | 10,862; 2,964; 2,407 | 184; 124; 112 | 417; 122; 75 | 100 |
| Longest wait in the freeze, ms | 8,581; 2,945; 2,053 | 542; 350; 335 | 482; 353; 856 | 500 |
| The crashed replica rejoins after, s | 39; 34; 36 | 15; 13; 11 | 20; 14; 15 | 5 |
| Orders refused | 3.7; 1.4; 1.5 million | 0; 0; 0 | 0; **3,702; 13,411** | 0 |
| The epoch rose by; two changes are planned | 5; 4; 4 | 2; 2; 3 | 2; 7; 3 | |
| Bytes that a replica writes for a request | 391; 456; 443 | 323; 310; 316 | 312; 321; 316 | |
| Cores of the three gateways | | 11.7; 12.1; 11.7 | 12.8; 12.9; 12.6 | |

The last run's longest wait is reported as 39 s, because an order that is denied for an outage counts as waiting until the run ends.

**The stalls before the faults are not explained, and a regression since [ac72b676](#the-main-job-with-the-flat-venue-feed) is not excluded:** that build had at most 138 ms, also at a steal of 1,998.
The second run of 2f440295 had a slow disk. In its third, and in the quiet run of 6b1f6178, the slowest requests waited in `egress`. Two further runs of 125 s without faults logged the venues' pauses.
At a steal of 4 there was none, and no wait over 150 ms. At 10,335, the venues' collectors paused for up to 773 ms, and 1.5 million orders were refused. So a venue's pause is a suspect.

| Stage, µs | The request is | The quiet run without faults: p50 | p99 | Slowest | Third run of 2f440295: p50 | p99 | Slowest |
|---|---|---|---|---|---|---|---|
| `send_lag` | Waiting in the strategy | 87 | 572 | 763 | 105 | 2,162 | 500 |
| `ingress` | Sent, and waiting for admission | 44 | 526 | 1,530 | 134 | 2,861 | 44,913 |
| `write_queue` | Waiting for the disk | 139 | 470 | 252 | 221 | 4,141 | 518 |
| `sync` | On the disk | 276 | 624 | 391 | 386 | 2,910 | 666 |
| `apply_queue` | Waiting for the engine | 26 | 243 | 216 | 75 | 3,498 | 3,410 |
| `egress` | Waiting for a venue thread or the venue | 112 | 561 | 3,440 | 159 | 130,253 | **467,480** |
| All stages | | 856 | 2,280 | | 1,376 | 162,099 | |

The other stages, which compute and send, have medians of under 25 µs each.

| p50 / p99 to the venue at 200,000 requests/s, ms | Runs | Conditions |
|---|---|---|
| 2f440295 over FIX | 1.06 / 3.8; 1.09 / 7.0 | 15 s, 60 processes, steal under 30 |
| The floor | 0.53 / 1.07; 0.52 / 1.14 | Alternating with those |
| Aeron Cluster, without FIX | 1.16 / 1.9; 1.15 / 1.7 | The same |
| [The baseline](baseline.md), 34f609f, with simulated venues | 0.70 / 1.9; 0.75 / 3.3; 0.82 / 3.8 | Its own earlier runs; with 60 processes, p99 was 48 |

At the highest rate that holds, 300,000/s with five million working orders and a steal of 18, one run of commit 363122a4 had 1.08 / 7.4 ms. Its medians were 11 µs in `send_lag`, 112 in `ingress`, 177 in `write_queue`,
345 in `sync`, 66 in `apply_queue` and 161 in `egress`. The slowest 1% waited mostly in `write_queue` and `apply_queue`.

**What stands in the way.** For the median, the synced write and two passes over sockets. For the p99, the first seconds of load, the strategies' 60 processes, and steal.
For the rate, the rejoin and the backlog after a freeze, [the engine's thread](highest-rate.md): 6,100 instructions a request, with no part to remove.
For the bytes, a request is written four times: to the journal, its archive, the event store and the snapshots.

## The main job with the flat venue feed

The job of the next section, on commit ac72b676. These three runs did not alternate with an older build.

| By run | ac72b676 | Limit or target |
|---|---|---|
| Steal, ms/s | 1,998; 22; 68 | |
| p50 to the venue, ms | 1.9; 1.05; 1.07 | 0.57 |
| p90, ms | 4.3; 1.5; 1.6 | |
| p99, with the faults, ms | **15**; 3.9; 4.0 | |
| The median second's p99 before the faults, ms | 6.2; 1.9; 2.1 | About 1 |
| Longest wait before the faults, ms | 138; 40; 44 | |
| Longest wait in the crash, ms | **199**; 83; 81 | 100 |
| Longest wait in the freeze, ms | **1,109**; 368; 313 | 500 |
| The crashed replica rejoins after, s | **19; 14; 15** | 5 |
| Orders refused | **24,254**; 0; 0 | 0 |
| Bytes that a replica writes for a request | 311; 330; 331 | |

| Stage, µs | The request is | Second run: p50 | p99 | Slowest | First run: p50 | p99 | Slowest |
|---|---|---|---|---|---|---|---|
| `send_lag` | Waiting in the strategy | 94 | 738 | 561 | 122 | 2,688 | 1,250 |
| `ingress` | Sent, and waiting for admission | 110 | 637 | 4,931 | 155 | 3,667 | **136,018** |
| `sequence` | Computed | 11 | 72 | 48 | 12 | 239 | 64 |
| `replicate` | Sent | 16 | 67 | 2,028 | 17 | 98 | 310 |
| `write_queue` | Waiting for the disk | 168 | 645 | 599 | 288 | 2,992 | 488 |
| `sync` | On the disk | 326 | 772 | 583 | 459 | 2,970 | 595 |
| `acknowledge`; `commit` | Sent | 2; 19 | 24; 81 | 68; 44 | 2; 21 | 45; 152 | 10; 36 |
| `apply_queue` | Waiting for the engine | 30 | 472 | 2,291 | 143 | 2,970 | 8,789 |
| `apply` | Computed | 13 | 93 | 81 | 22 | 329 | 517 |
| `egress` | Waiting for a venue thread or the venue | 121 | 609 | **22,382** | 173 | 2,264 | **93,737** |

Of the second run's medians, 54% is the disk, 25% the waits for the strategy and venue threads, 10% the strategy, 3% the wait for the engine, and 7% sending and computing.
The slowest 1% wait in `egress` and `ingress`, probably during the two takeovers.

Runs of 28 s with one crash did alternate, between e7a22159 and a build shortly before this one:

| By run | e7a22159 | With the new feed, start and warm-up |
|---|---|---|
| Steal, ms/s | 321; 56; 7 | 758; 5; 4 |
| p50, ms | 1.44; 1.23; 1.06 | 1.89; 1.03; 1.00 |
| Longest wait in the crash, ms | 94; 128; 57 | 97; 71; 87 |
| Rejoin, s | 19.5; 21.3; 13.5 | 18.1; 10.7; 10.8 |

[highest-rate.md](highest-rate.md) has the higher rates.

## The main job with implied requests

31 million requests at 200,000/s from 60 processes, with a million working orders, a crash at 125 s and a freeze at 146 s; [the command](#the-first-rebuild) is below.
Commits 197a891f and e44aa386 alternated on one 32-vCPU AMD EPYC host, both with the lean acceptor. No run broke a promise that `bench` checks.

| By run | 197a891f | e44aa386 | Limit or target |
|---|---|---|---|
| Steal, ms/s | 427; 1,411; 629 | 562; 95; 600 | |
| p50 to the venue, ms | 1.7; 2.8; 1.7 | 1.3; 1.1; 1.6 | 0.57 |
| p90, ms | 4.3; 7.2; 4.3 | 2.9; 1.8; 5.3 | |
| p99, with the faults, ms | 334; 45; 18 | 6.4; 5.4; **53** | |
| The median second's p99 before the faults, ms | 5.7; 19; 5.2 | 3.9; 2.3; 5.3 | About 1 |
| Longest wait before the faults, ms | 193; 119; 41 | 39; 43; **208** | |
| Longest wait in the crash, ms | 848; 190; 173 | **105**; 78; **175** | 100 |
| Longest wait in the freeze, ms | 2,893; 1,315; 977 | 440; 368; 338 | 500 |
| The crashed replica rejoins after, s | 34; 36; 32 | **18; 19; 19** | 5 |
| Orders refused | 204,091; 47,065; 11,525 | 0; 0; 0 | 0 |
| Bytes that a replica writes for a request | 326; 315; 322 | 320; 328; 309 | |
| Cores of the three gateways | 16.1; 16.3; 16.4 | 12.7; 12.8; 12.6 | |

The primary used 7.8 to 7.9 cores in the runs of the next section; the target is 6. The earlier build had less steal in its own first runs, below, and was faster there.

The stages of one request in the quietest and the worst run of e44aa386, in µs. "Slowest" is the mean among the slowest 1% of the sampled requests.

| Stage | The request is | Second run: p50 | p99 | Slowest | Third run: p50 | p99 | Slowest |
|---|---|---|---|---|---|---|---|
| `send_lag` | Waiting in the strategy | 96 | 832 | 491 | 103 | 1,334 | 185 |
| `ingress` | Sent, and waiting for admission | 136 | 864 | 5,354 | 157 | 3,198 | 16,511 |
| `sequence` | Computed | 11 | 75 | 238 | 11 | 87 | 17 |
| `replicate` | Sent | 15 | 70 | 2,315 | 16 | 83 | 90 |
| `write_queue` | Waiting for the disk | 178 | 1,079 | 812 | 242 | 7,795 | **22,605** |
| `sync` | On the disk | 343 | 1,179 | 750 | 408 | 5,638 | **21,376** |
| `acknowledge`; `commit` | Sent | 2; 20 | 23; 80 | 66; 64 | 2; 20 | 43; 94 | 53; 45 |
| `apply_queue` | Waiting for the engine | 47 | 1,007 | 3,792 | 113 | 9,709 | 12,258 |
| `apply` | Computed | 18 | 116 | 116 | 18 | 186 | 73 |
| `egress` | Waiting for a venue thread or the venue | 125 | 786 | **27,406** | 198 | 1,666 | **24,412** |

Of the second run's medians, 53% is the disk, 26% the waits for the strategy and venue threads, 10% the strategy, 5% the wait for the engine, and 7% sending and computing.
Its slowest 1% mostly wait in `egress`, probably for the sessions of a takeover: the two faults alone delay about 0.3% of the requests. In the third run the host's disk was slow too.
Two strategy threads instead of four raised the median `ingress` from about 45 µs to 140, which is the price of [fewer spinning threads](session-threads.md#scaling-by-pass-time).

## Beside the floor and Aeron Cluster

Three alternating rounds of 20 s at 200,000 requests/s, on commit e75c89f1. The floor is a model of the job with no failover, snapshots or event store, whose load is one spinning process.
The gateway and Aeron had 60 strategy processes, and Aeron's job has no FIX. Cells are p50 / p99 to the venue, in ms.

| | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| Gateway over FIX; steal 563, 59 and 338 ms/s | 1.3 / 5.1 | 1.1 / 8.7 | 1.3 / 7.3 |
| Floor; steal 184, 7 and 3 | 0.63 / 1.7 | 0.54 / 1.0 | 0.51 / 1.1 |
| Aeron Cluster; steal not recorded | 1.8 / 5.2 | 1.2 / 10 | 1.3 / 2.5 |

**The targets of twice the floor and half of Aeron are missed.** With two strategy processes instead of 60, one quiet run of an earlier build had 0.88 / 1.8 ms.

## Higher rates

Single runs of 10 to 12 s from four processes, on builds of the same day.

| Requests/s | Case | Steal, ms/s | Engine's working time | p50 / p99, ms | Refused |
|---|---|---|---|---|---|
| 500,000 | FIX | 8 | 91% | 1.8 / 108 | 173,078 |
| 700,000 | FIX, 70% in one account | 20 | 100% | 33 / 1,072 | 1,588,796 |
| 400,000 | FIX, 600 strategies, 512 sessions of 5,000/s | 594 | 100% | 54 / 609 | 956,496 |
| 900,000 | Simulated venues | 23 | 96% | 6.9 / 550 | 1,051,002 |

So the engine's thread acks 420,000 to 470,000 FIX requests a second, and 265,000 with 512 sessions. The last row's 704,000 was not compared with release 0.4.0 on this host.

## What stands in the way

- **The engine's thread,** for a higher rate and for the rejoin: [6,800 instructions a request](implied-requests.md#what-remains). Feeding the venue threads took a further 17 to 20% of it.
- **The first seconds of load,** for the p99 of a short run. In one run the first six seconds had waits of 26 to 42 ms, and the others at most 8. The compiler then works on the general path of reports, which the warm-up takes too rarely, and threads without a reserved CPU are active. The two were not measured apart.
- **A rejoin** spends 4 to 6 s on its start, and then replays with about half a CPU among the strategies' processes.
- **A crash** spends 29 to 80 ms until the process has exited, and 47 to 89 ms on the sessions' recovery.

**A noisy host.** Six runs of 8 s met 5,000 to 10,800 ms/s of steal. Three of them waited for over a second and refused orders, and two of those changed their primary without a fault.

## The first rebuild

31 million requests at 200,000/s from 60 processes, with a million working orders. The primary crashes at 125 s, and the next one freezes for 3 s at 146 s.
All processes shared one 32-vCPU AMD EPYC host and its disk, so there are no phases by machine. Release 0.4.0 and commit b23e6044 alternated, with random seeds. Promises 1 to 4 held in all six runs.

```sh
printf 'time_us,action,target,duration_us\n125000000,KILL,primary:ALPHA,2000000\n146000000,PAUSE,primary:ALPHA,3000000\n' > faults.csv
bin/rakestone bench --output run --rate 200000 --duration 155 --working-orders 1000000 --strategy-processes 60 \
    --faults faults.csv --venue-protocol fix --fix-acceptor lean
```

Release 0.4.0 has only the QuickFIX/J acceptors, so **the difference includes the [lean acceptor](lean-fix-acceptor.md)**. The new gateway was not run against QuickFIX/J at this rate.

| By run | 0.4.0 | b23e6044 | Limit or target |
|---|---|---|---|
| Steal, ms/s | 3,569; 22; 484 | 235; 11; 20 | |
| p50 to the venue, ms | 84; 34; 44 | 1.4; 1.0; 1.0 | 0.57 |
| p90, ms | 1,395; 652; 809 | 4.9; 1.8; 1.8 | |
| p99, with the faults, ms | 3,867; 1,668; 1,673 | **134; 16; 13** | |
| The median second's p99 before the faults, ms | 1,163; 392; 714 | 5.9; 2.3; 2.4 | About 1 |
| Longest wait before the faults, ms | 8,493; 2,687; 3,644 | **678**; 53; 41 | |
| Longest wait in the crash, ms | 10,862; 2,964; 2,407 | **400**; 86; **152** | 100 |
| Longest wait in the freeze, ms | 8,581; 2,945; 2,053 | **933; 900; 814** | 500 |
| The crashed replica rejoins after, s | 39; 34; 36 | **31; 29; 31** | 5 |
| Orders refused as too old, for an outage or for capacity | 3.7; 1.4; 1.5 million | **11,864**; 0; 0 | 0 |
| Changes of epoch; two are planned | 5; 4; 4 | 2; **5**; 2 | 2 |
| Bytes that a replica writes for a request | 391; 456; 443 | 313; 335; 334 | |
| The primary's cores | 7.4; 7.6; 7.5 | **9.6; 9.8; 9.8** | 6 |

The limit is counted: a request waits for half of the running synced write and for all of its own, at 0.33 ms each, and makes four socket hops of 0.02 ms. One slow write, at its p99, takes about 1 ms.

### One request

The third run of each, in µs. "Slowest" is the mean among the slowest 1% of the sampled requests. These means are far below the waits in the freeze, so the samples seem to lack most requests that span a takeover.

| Stage | The request is | 0.4.0 p50 | 0.4.0 slowest | b23e6044 p50 | p99 | Slowest |
|---|---|---|---|---|---|---|
| `send_lag` | Waiting in the strategy | 102 | 2,251 | 102 | 911 | 805 |
| `ingress` | Sent, and waiting for admission | 732 | 58,515 | 34 | 493 | **3,474** |
| `sequence` | Computed | 8 | 19 | 15 | 65 | 627 |
| `replicate` | Sent | 17 | 22 | 15 | 49 | 267 |
| `write_queue` | Waiting for the disk | 222 | 519 | 168 | 818 | 876 |
| `sync` | On the disk | 383 | 712 | 324 | 972 | 424 |
| `acknowledge`; `commit` | Sent | 2; 17 | 6; 22 | 2; 21 | 20; 73 | 9; 144 |
| `apply_queue` | Waiting for the engine | 4,774 | 15,176 | 85 | 1,819 | **4,880** |
| `apply` | Computed | 22 | 133 | 15 | 99 | 105 |
| `egress` | Waiting for a venue thread or the venue | 16,166 | 1,912,226 | 102 | 2,330 | **4,738** |

Of the sum of the medians, 56% is the disk, 12% the strategy, 12% the way to the venue, 10% the wait for the engine, 8% sending and 3% computing.

The slowest 1% wait for threads, and not for the disk: the engine, the venue threads and admission. The processes use 30 of the host's 32 vCPUs, mostly to spin.
The exception was the first run, whose slowest requests also spent 34 ms in the two stages of the disk.

### What stood in the way

- **The engine works for 56 to 87% of the time** in the short runs at this rate, which is about 3.5 µs a request, against 1.5 in the microbenchmark. It saturates below 400,000 requests/s. A restarted replica probably catches up slowly for the same reason.
- The freeze's 0.8 to 0.9 s was mostly a late watchdog, which [has been fixed](failover-time.md#over-fix) since these runs.
- The row of epoch changes is how far the epoch number rose. The second run's 5 probably [was one unplanned handover](failover-time.md#the-unplanned-changes-of-epoch).

### Worse runs on the way

| Build | Run | Steal, ms/s | Result |
|---|---|---|---|
| Runs without Text | The main job, once | 4,671 | p50 7.5 ms, p99 339 ms, 147,147 refused; 1,425 ms in the crash and 1,181 in the freeze |
| With Text, before the warm-up's change | Three runs of 12 s without a fault, two with a profiler | 422; 1,253; 528 | p50 5.2, 6.3 and 7.9 ms; the longest waits were **1,150**, 231 and 503 ms, and the first run refused 59,269 |

Nothing that changed afterwards is known to explain the second row, so such runs can recur.

### Fewer threads

Two runs of 20 s for each row, in turn. Steal differed more than the settings did, so only the cores are a result. The defaults were left alone.

| Venue threads; strategy threads | Steal, ms/s | p50 / p99 to the venue, ms | `egress` p99, ms | The primary's cores |
|---|---|---|---|---|
| Up to 4; up to 4, the default | 104; 90 | 1.1 / 7.1; 1.2 / 5.6 | 3.8; 2.7 | 11.3; 11.3 |
| 1; up to 4 | 1,182; 236 | 1.7 / 22; 1.3 / 27 | 1.5; 1.0 | 8.6; 8.7 |
| 1; 2 | 1,295; 3 | 2.2 / 6.8; 0.79 / 2.2 | 1.1; 0.5 | 6.7; 6.7 |

One venue thread carries this rate, and had the shorter `egress` tail in all four runs. Four threads each report about 50% working time, and one reports 90 to 96%. So that measure grows with the number of small
system calls, and `ThreadScaler` seldom merges them.

### The warm-up and the JIT compiler

The same host and load, without faults. Each row is one run of 15 s.

| Requests/s | Build | Steal, ms/s | Engine's working time | p50 / p99 to the venue, ms | Refused |
|---|---|---|---|---|---|
| 200,000 | The warm-up misses the plain path | 209 | 80% | 1.4 / 23 | 0 |
| 200,000 | The warm-up takes it | 841 | 76% | 2.2 / 12 | 0 |
| 200,000 | Misses it, with the JVM's default trap limits | 9 | 68% | 1.4 / 41 | 12,038 |
| 200,000 | Takes it, with the default trap limits | 28 | 74% | 1.1 / 29 | 0 |
| 400,000 | Takes it | 182 | 99% | 22 / 489 | 1,107,415 |
| 400,000 | Misses it, with the default trap limits | 3 | 85% | 2.1 / 322 | 645,335 |

The guess was that the cold plain path explained why the engine needs over twice the microbenchmark's time. It explains little of that.

`PerMethodTrapLimit=0` seemed to cost more, but [later runs](warm-up.md#the-compiler-does-not-explain-the-engines-cost) put it at about 5%. With the default limits the engine keeps up with 400,000 requests/s once it has been compiled again, but its worst waits, of 0.3 to 1 s, are in the first seconds.
So the option stays until the warm-up takes every branch that real traffic takes.

The engine thread's profile at 400,000 requests/s:

| Work | Share |
|---|---|
| Reports | 31%, of which the plain path is 22 |
| New orders | 14% |
| Assigning slots | 12% |
| Copying messages for the venue threads | 9% |
| Prefetching | 8% |
