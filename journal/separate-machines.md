# Separate machines

## The questions

Every figure of 0.5.0 so far comes from one 32-core host, on loopback and one disk.

| Question | Why one host cannot answer it |
|---|---|
| 1. Does the main job hold over FIX, with the lean acceptor and with QuickFIX/J? Where is the next limit? | The gateways, strategies and lean acceptors already use 30 of the 32 CPUs, and QuickFIX/J needs ten more. Three replicas share one disk queue. Loopback has no round trip, so it hides every window and every exchange of a takeover. Release 0.4.0 acked 205,000 requests/s on one host, and 130,000 on separate machines. |
| 2. Do five voters in three sites survive the power loss of any two, and the loss of each site, at 200,000 requests/s? What does the third site cost, and how long do cancels wait for a lost host's logons? | Five gateways at that rate need more CPUs than the host has. A killed process keeps its page cache, so only a machine's power loss tests the synced writes. |
| 3. What does a learner 30 ms away add to p99, how far does it lag, and how soon does its site trade after the voters' loss? | On one host the learner competes with the voters for the disk and the CPUs, which is the effect in question. |

The smallest clusters have one 8-core machine for each gateway, two for the strategies, and one for the lean acceptors or three for QuickFIX/J.

## Method

`tools/multi-host` on 8-vCPU AMD EPYC virtual machines, with default settings and TLS except to FIX venues. Their traffic goes through tunnels with a round trip of about 2 ms, which take
1.2 CPUs of the primary's host. **Other tenants took 1 to 47% of a machine's time in a run, and up to 71% of a second.** Processors can differ by a factor of two between such machines. So these latencies are upper bounds.

The load is 200,000 requests/s from 60 processes, on 17 pooled sessions at four venues. The venue and load hosts follow one time server, within about 0.1 ms by its estimate, so a wait ends at the venue.
Unless stated, `verify` checked every request against the ledgers. **Promises 1 to 4 held in every such run.**

```sh
tools/multi-host plan plan --gateway-hosts a,b,c --load-hosts d,e --venue-hosts f --venue-protocol fix --fix-acceptor lean --sessions 17 \
    --set-venue fix_memory_store=true --set gateway.kill_frozen_primary=true --history --duration 155 --fault-at 125=KILL --fault-at 146=PAUSE \
    --load-option=--working-orders=1000000 --load-option=--strategy-processes=30 --load-option=--strategy-jvm-option=-XX:TieredStopAtLevel=1
```

## The main job

32 million requests in each run, with a million working orders. The build has ac72b676's order path. The two acceptors ran at the same time, on different machines.

| By run | Lean acceptor | QuickFIX/J on three hosts | Limit or target |
|---|---|---|---|
| Steal of the worst host, % | 22; 14; 9 | 39; 32; 27 | |
| Orders refused | 0; 0; 0 | 0; **28,169; 339,991** | 0 |
| p50 to the venue, ms | 13; 11; 9.9 | 27; 26; 23 | 4.3 |
| p99, with the faults, ms | 120; 113; 116 | 990; 1,001; 1,286 | |
| The median second's p99 before the faults, ms | 27; 22; 21 | 74; 59; 53 | |
| Longest wait before the faults, ms | 432; 347; 750 | **1,416; 1,606; 1,678** | 1,000 |
| Longest wait in the crash, ms | **220; 333; 172** | **432; 1,016; 3,749** | 100 |
| Longest wait in the freeze, ms | **708; 904; 521** | **911; 600; 1,717** | 500 |
| The crashed replica rejoins after, s | **7; 9; 10** | **9; 8; 15** | 5 |
| Unplanned handovers | 0; 2; 1 | 0; 2; 1 | 0 |

The limit is two round trips and one and a half synced writes of 0.2 ms: to the primary, to a standby and back, and to the venue.

- With QuickFIX/J, the longest waits before a fault were at the busiest venue, whose host lost 14 to 20% on average and over half in bursts. In the first run no ack took over 873 ms.
- The 3.7 s were two recoveries of 77,000 and 81,000 requests in doubt, because that acceptor was already behind. Between them, the new primary tried to hand over to its only peer, and was elected again.
- In a freeze, the logons returned after 230 ms, and the recovery took another 280 to 360.
- A primary whose host lost CPU time handed over. That cost up to 800 ms.

### Where the time goes

Means on the primary before the faults, from its metrics. "Others" is what remains of the median second's p50, so it is an estimate.

| Stage, µs | The request is | Lean, third run | QuickFIX/J, first run | Lean, 400,000/s |
|---|---|---|---|---|
| `sequence` | Computed | 179 | 365 | 781 |
| `append_to_commit` | Sent to a standby and back | **3,917** | **7,275** | 4,392 |
| of which the primary's own `write_queue` and `sync` | On the disk | 263 | 500 | 306 |
| `apply_queue` | Waiting for the engine | 1,253 | 3,698 | **20,553** |
| `apply` | Computed | 241 | 426 | 1,282 |
| Others | Sent from the strategy and to the venue, or waiting at either | 3,500 | 13,000 | Not measured |
| Working time, %: engine; strategy threads; venue threads | | 39; 48; 41 | 57; 53; 64 | **87**; 83; 78 |

With the lean acceptor, about 80% of a typical request is the network and "others", 14% the wait for the engine, and 3% the disk. The primary sends 120 MB/s and receives 70.

### The next limit

Runs of 25 to 30 s from four processes, without a fault or a ledger. Latencies end at the ack, on the busier load host.

| Requests/s | Steal of the primary's host, % | Engine's working time, % | p50 / p99, ms | Refused |
|---|---|---|---|---|
| 250,000 | 6 | 52 | 14 / 616 | 77,266 |
| 300,000 | 7 | 67 | 20 / 584 | 136,443 |
| 300,000 | 31, until a handover | | 22 / 1,008 | 497,039 |
| 400,000 | 6 | 77 | 21 / 323 | 356,600 |
| 400,000 | 6 | 87 | 32 / 790 | 619,149 |

**The limit is the engine thread, and the CPUs of its host.** At 400,000/s, eight threads spin on eight CPUs beside the tunnel, and the engine gets 80% of one. No link was saturated.
The first two seconds of load saturate it at any of these rates. At 250,000/s they had waits of 1.1 s, and from the fourth second on none exceeded 121 ms.

## Five voters in three sites

Two, two and one voters, 4 ms apart, which is 2 ms more than within a site. The strategies and venues are 2 ms from each. A million orders work.
Before each fault, the primary is moved to the site that will fail. A site is cut off silently for 8 s; a destroyed one also has its gateways killed and their disks emptied, and is then rebuilt under load.
A power loss drops the unsynced writes, and the host resets its connections.

| Longest wait, ms; runs are separated by semicolons | OUCH, which permits a second login | FIX, with a standby session in each pool |
|---|---|---|
| The primary's site is cut off | 239; 649 | **3,618; 4,168** for new orders |
| Each site is destroyed in turn | 365, 531, 306; 501, 488, 359 | Until the run's end, for orders denied with `SESSION_DOWN` |
| Longest arrival of any request in those runs | 419; 772 | **5,495; 4,830** |
| The first seconds of load, before any fault | 336; **1,186** | 174; **1,396** |
| Orders refused, of 26 million requests | 0; 0 | **1.8; 2.1 million** |
| A destroyed voter is current after, s | 8 to 22 | 9 to 19 |
| The primary and its neighbour lose power | 192 | 878 |
| The primary and a voter of another site lose power | 277 | 918 |
| Orders refused in those two faults | 0 | **16,988** |

**Over FIX, the venue held the lost host's logons for 2.4 to 3.4 s at a heartbeat interval of 1 s, and requests, cancels included, arrived up to 5.5 s late.** Some replaces were denied with `SESSION_DOWN`.

- In each run's first fault, the standby sessions logged on within 0.25 s, and the median new order waited 160 to 580 ms. Only the orders that were already on the blocked sessions waited for them.
- In the next three, the standbys still had open orders, so they were logged on, and blocked too. **A standby covers one fault, until its orders have ended.**
- In the first run, the new primary's engine was saturated from the takeover on, and acks waited up to 5.5 s. A local profile showed 38% in `PoolMoves`: each refused logon scanned its session's waiting requests.
  The second run had that fixed. The engine then mostly worked 30 to 50% during the hold, but was saturated for 3 to 4 s by the backlog afterwards, and acks waited up to 3.4 s.

**The other sites cost one more round trip to them.** A commit took a mean of 5.9 ms, against 3.1 and 4.6 ms for three voters in one site, in runs of 20 s on the same machines.
Before the faults above, it took 5.5 to 13 ms.

## A learner 30 ms away

Two pairs of 20 s over FIX. The second has no ledger, so its p99 ends at the ack, on the busier load host.

| By pair | With the learner | Without |
|---|---|---|
| Steal of the worst host, % | 46; 12 | 47; 20 |
| Mean time of a commit, ms | 3.1; 7.2 | 4.6; 4.7 |
| p99, ms | 1,119; 587 | 1,928; 349 |
| Orders refused as too old | 0; **111,740** | **94,464; 90,363** |
| The learner's lag as the primary sees it: median / highest of one sample a second, ms | 33 / 81; 35 / **159** | |
| The lag of its state machine behind that, ms | 14 / 129; 6 / 103 | |

**The learner's effect on p99 is below the noise, so it is not known:** the pairs disagree. The same job without a learner refused nothing in two runs on the main job's machines.
The cause of the refusals here was not found; the primary's host was 90% busy in both.

### Promotion

The voters were cut off and lost power after 40 s of load, with a million working orders. The venues cancel on disconnect. A script followed the manual, with all three new voters on the learner's machine.

| Seconds after the loss | FIX | OUCH, four imports at once from 30 ms away | OUCH, one import at a time from 2 ms away |
|---|---|---|---|
| `promote` has written three replicas | 26 | 22 | 21 |
| A primary answers commands | 46 | 47 | 46 |
| The statements, of 330,000 fills, are imported | **Not within 190** | **Not within 180** | **155** |
| An order is filled | | | **161** |
| Positions that differ from the venues' | | | 0 of 67,120 |

- **The import took 108 s, at about 3,000 rows a second,** to find the 49 fills that were missing. Its time grows with the day's fills.
- **Over FIX, a restore requests every report since the last sequence reset,** although the learner lacked about 60 messages of a session. The lean acceptor keeps only 64 MiB of each, so the replay never began.
  One `session resync` of each venue, after 95 s, did not end the wait. At a venue that keeps them all, the replay's time grows with the day.
- A group runs one import at a time. Four concurrent ones, each with a round trip of 30 ms, finished nothing in two minutes.
- Over FIX at 1,000 requests/s, in namespaces of one host, the same script traded after 19 s, with equal positions.

## What went wrong in the measurement

- `load` knew only the ack and the venue's answer, and the ledgers had their own clocks. `export-ledger --start-at` and `verify --latencies` now join them. Checking 32 million requests moves 12 GB of CSV, and takes three minutes.
- The first promotion had no load, because of a wrong option that the rehearsal lacked. It is left out.
- Three short runs had a venue host with 39 to 47% steal. Their p50 was 36 to 45 ms, and all had waits of over 1.4 s and refused some requests. That machine was replaced.
- The destruction of a site was emulated on the same machines, since a replacement takes longer than the rebuild.
