# Idle strategy connections

## The problem

2,000 strategies at 100,000 requests/s caused 13 changes of primary in 15 s without a fault. The gateways had one order-path thread. Its duty cycle visited
every connection twice, but applied at most 2,048 entries, so the state machine lagged and the primary handed over.

## The changes

Each row adds to the previous one. All are that workload on 14 CPUs, at the lowest priority of a host whose load average was 30 to 55. **Each is one run, and
the host's load varied more than the changes did,** so trust the stage that was longest, not the latencies. From change 2 on, the handover rule had changed too.

| Change | Epoch changes | p50 to the venue, ms | Denied as too old | What the run showed |
|---|---|---|---|---|
| Release 0.4.0, on a quieter host | 13 | 651 | 363,241 | |
| 1. `ReadyQueue`s for reads, writes and tunnels; at most 64 reads in a cycle; ticks spread in groups of 16 | 3; 0 | 524; 237 | 676,954; 316,671 | A pass of writes took 4 ms, and the apply queue 47 |
| 2. Heartbeats count against the time for writes | 0 | 96 | 176,733 | The apply queue fell to 0.14 ms. The primary's acceptor took 0.6 cores, and one request waited 13.8 s. |
| 3. A full stage refuses redundant relayed connections, and adopts 16 in a cycle instead of one | 0 | 39 | 98,495 | The longest wait was 1.8 s. `ingress` had a p99 of 545 ms. |
| 4. Connections with input left have a queue of their own | 0 | 845 | 365,303 | The apply queue was 639 ms |
| 5. About 512 requests for each queue in a cycle; the acceptor's thread refuses the relays | 0; 0 | 728; 23 | 538,983; 188,111 | The second run had about 1,400 requests pending, or 14 ms, until the host's load rose |

Three more runs of change 5 had 1, 0 and 0 epoch changes, and longest waits of 18, 4.8 and 20 s. **No run on that host kept every wait under one second.**

## The limit of 64 reads was too low

With 600 strategies, change 5 was worse than no change. In three alternating pairs, the median to the venue was 12, 41 and 5.9 ms, against 4.5, 9.2 and 5.0 for release 0.4.0, and
only the new build denied orders, in two runs. Two simultaneous pairs showed why. The median `ingress` was 20 and 21 ms, against 3.2 and 6.6 for the build before change 1, while the other stages were alike.
A cycle took about 3 ms with either, mostly for writes and the engine stage, so 64 reads made a round of the connections last eight cycles. (In the second pair, the old build then handed over three times.)

The limits became 512 reads and 768 requests, without a measurement. [On a quiet host](#on-a-quiet-host) they were not the cause.

## Why each was needed

- **Ready queues alone were the wrong guess.** With 2,000 connections at this rate nearly all are ready, so the loop over idle ones was not the main cost. The order path spent 62% of its
  time in the kernel. What mattered was to bound a duty cycle, so that the engine stage gets its turn and each socket accumulates a batch.
- **Heartbeats** did not count as writes, so that they would not keep a thread spinning. They thereby escaped the limit of a pass.
- **Relays make an overload last.** After 150 ms without an answer, a client opens a relayed connection through each standby, and keeps it for 10 s. Their heartbeats multiply the
  idle load. A full stage admits two connections for a key, so the two relayed ones evicted each other, and strategies that had to reconnect waited behind them. `RelayLimit` keeps 32, so that
  a second instance with the same key but another path still connects outside of such a storm. A key that the stage does not hear directly is not limited.
- **Equal visits starve the busiest strategy.** A visit takes 256 frames, and a round of 2,000 connections took an estimated 25 to 50 ms, which limits a strategy to 5,000 to 10,000 requests/s.
- That queue then let a cycle admit more than the engine stage applies, and the in-flight limit does not prevent it: its floor of 128 for each strategy is 256,000 in all.

## A lost wakeup in the simulator

One FIX seed left a strategy's socket unread for ever. A simulated socket was reported as readable, its link was blocked before the stage's next cycle, and so the stage
read nothing, which alone would have armed the report again. A TCP socket stays readable, so the fault was in the fake, which now arms itself. The search also showed one real case: a TLS socket
whose CA is retired becomes readable without an event. Each tick therefore queues a connection that is not drained.

## What remains

- Clients of release 0.4.0 still exchange a heartbeat every 50 ms with each replica, so one thread does not carry 2,000 of them.
- With 2,000 strategies the one order-path thread is always busy, and the median wait is 72 ms. Socket writes grow to fill it. More cores give the strategies their own threads.
- Each stage still passes over all of its connections once in 25 ms, and the acceptor over its pending handshakes, at most 1,024, in each of its cycles.
- The seeded simulator has four strategies, so only unit tests reach the limits of a cycle and `RelayLimit`, and one scenario the heartbeat extension.

## On a quiet host

100,000 requests/s for 15 s, on 14 vCPUs of an AMD EPYC host, which gives each gateway one order-path thread. Two runs shared the host and its disk, on separate CPUs. Each row is one run.
Steal was under 100 ms/s unless it is stated.

| Strategies | Build | Reads in a cycle | p50 / p99 to the venue, ms | Longest wait, ms | Denied as too old |
|---|---|---|---|---|---|
| 600 | Change 5 | 128 | 45 / 610 | 1,372 | 238,529 |
| | | 512 | 285 / 986 | 2,950 | 358,983 |
| | | 4,096, and as many requests | 506 / 1,239 | 13,124 | 403,522 |
| | 6 | 512 | 40 / 102 | 138 | 0 |
| | **6 and 7** | **256** | **18 / 57** | **106** | **0** |
| 2,000 | Change 5 | 128; steal 1,600 | 1,781 / 4,640 | 22,901 | 571,897 |
| | | 512 | 2,253 / 4,289 | 21,570 | 549,505 |
| | | 4,096, and as many requests; steal 1,600 | 1,531 / 22,780 | 28,685 | 589,751 |
| | 6 | 128; steal 270 | 508 / 4,823 | 18,456 | 530,850 |
| | | 512 | 442 / 2,382 | 11,739 | 327,019 |
| | | 512, and nearly twice the writes; steal 270 | 500 / 3,510 | 16,920 | 489,033 |
| | 6 and 7 | 128; steal 1,400 | 128 / 351 | 450 | 0 |
| | | **256** | **72 / 211** | **332** | **0** |
| | | 1,024; steal 1,400 | 136 / 443 | 1,597 | 59,813 |

**Wrong guess: the limits of the reads decide it.** No value carried even 600 strategies. The longest stage was the apply queue, at 232 and 2,084 ms.

**6. The later stages get time, not a count.** A duty cycle took 10 to 30 ms, and the event stage took 1,024 records in each: 50,000 requests/s at best. The engine stage then stood behind it, which
lowered the in-flight limit too. The event stage now takes up to 16,384, and the engine stage one entry for each 500 ns that the thread has spent elsewhere (`TimeShare`). The apply queue fell to 0.2 and 0.4 ms.
The load generator also stopped polling its idle clients, which took it from 4.8 to 2.9 cores with 600 strategies.

**7. Heartbeats are rarer on a thread with many connections.** With 2,000 strategies a standby's order path took 0.9 cores without a request, and its relay as much. In a profile of an overloaded
primary, socket writes were about 45% of the thread's stages, and the ticks' `ioctl` 9%. These went in together, and were not measured apart:

- `HeartbeatExtension` adds 50 ms for each 256 connections, up to 200 ms, to both ends' intervals and to the client's timeouts. Below 256 nothing changes. The standbys fell to 0.47 and 0.19 cores.
- A client whose crowded replica is only slow no longer dials its relays every 400 ms.
- A tick asks the socket for its unread bytes only if the client states no creation times.

| Other option | Assessment |
|---|---|
| Rare heartbeats to the standbys only | Not built. The primary's thread is the limit. |
| A longer interval for everyone | Not built. It would delay every client's change of path by 200 ms. |

## A logon's cost in the state machine

Each logon with an order cache scanned all permissions. With 600 strategies of 400 accounts, another strategy waited 8,002 ms in a takeover on 7 busy CPUs, and 1,416 of its orders were denied. A topology inserts each
strategy's rows together, so the index is one range for each strategy, where a list would have cost 1 MiB. The wait was then 301 ms without a denial, in one run on 7 quiet CPUs. All replicas still encode the 240,000 notices.
The events of a session's outage and the notices to observer keys had the same scan.

## The slowest 1% before the primary reads it

In the full-size job with simulated venues, `ingress` had a p99 of 0.35 ms, but a mean of 2.66 ms among the slowest 1% of the requests. That was taken for a stall in the strategy stage. **It is the job's two faults.**
A request that is due during a takeover waits in its client, and that counts as `ingress`. The longest waits were 52 and 73 ms. A gap of length `t` at rate `r` adds `r t² / 2` of waiting, so the
two add 803 s. Divided among the slowest 310,000 requests, that is 2.59 ms.

A control at 5,000 requests/s for 25 s, on three busy CPUs:

| | Mean `ingress` of the slowest 1% | It was their longest stage in |
|---|---|---|
| No fault | 7 ms | 8%; `write_queue` and `sync` in 73% |
| One crash, with a longest wait of 116 ms | 39 ms | 86% |

So there is nothing to remove in the strategy stage. Compare the tail with the floor's in a run without faults, or use the report's "undisturbed" row. The rest of that tail is the disk.

**A run without faults had a second cause.** With 600 strategies at 200,000 requests/s on 32 quiet vCPUs, the slowest 1% spent 10.7 ms in `ingress`. Of those requests, 98% were due in the run's first 80 ms,
and waited up to 52 ms for their ack; each later second had a p99 under 2 ms. The probable cause is `ThreadScaler`: during the idle time before, it had merged the strategy threads into one, and it needs
a busy window of 50 ms to undo that. It now keeps all threads active while `LoadMonitor` merges them anyway. **That change was not measured.**
