# An independent check of the promises

## Problem

The checker, the generator and the simulator were written together with the gateway, so they could share its assumptions. No test had
used a real network or a real power loss.

## Method

A second history checker and a second workload generator were written in Python from the specification and the docs alone. Like every
checker here, they were written by a model, without the gateway's code. They are not in the repository. The checker also demands that each limit denial is justified, and
recomputes the report's counts, latencies and waits.

The workloads had 25 skewed strategies with increasing, decreasing, permuted and random IDs; chains of up to 11 replaces; cancels in
the microsecond of their order; targets that were denied replaces; retries and conflicts up to 20 s late; overflowing values; and an
account at each limit. They ran at 2,500 to 5,000 requests/s with every fault action of a fault file, singly and overlapping. The
host was shared, with a load average of 20 to 220, so these runs test safety and say little about waits.

Five more runs used separate machines, mostly at 20,000 or 50,000 requests/s. Of their faults, [the runs at the limits](#accounts-at-their-limits) did not
repeat these: 1%, 5% and 30% packet loss (longest waits 246, 724 and 878 ms), a full disk (126 ms), and partitions from the standbys (181 ms),
the venues (426 ms) and the strategies (606 ms).

## Findings

No run lost a request or a fill, sent an ID twice, exceeded a limit, skipped a sequence or changed an outcome.

| Finding | Change | Result |
|---|---|---|
| With a one-way partition from the primary to the strategies, the primary heard them until TCP stalled. The wait was 931 ms. | The client sends nothing to a replica that has been silent for 200 ms. | 770 and 836 ms |
| Low disk space on the primary alone denied 2,248 orders with `CAPACITY` before the handover, at 20,000 requests/s. | Low space is journaled only after about one second. | No denial in the simulator; not repeated on separate machines |
| From reading the code: a venue fault directly after a handover waits for the whole 1 s hold-down. | The hold-down is 500 ms. | The second handover ends within 520 ms in simulated time. |
| In `venue.csv`, a cancel or replace of an ended order had no account, symbol or side: 5,254 of 12,849 arrivals. | The export adds them from the order's earlier rows. | None missing |
| A second `load` on one cluster reported 60 `SEQUENCE` violations, because its recording did not start at sequence 1. | `partial_day` in `history.json` | Checks that need the whole day are listed as skipped. |
| On JDK 25, the first archive printed four native-access warnings. | A JVM option | |

The one-way partition is still the closest to the limit. Its steps are 200 ms of client silence, 250 to 300 ms until the primary counts
the strategies as unresponsive, the 200 ms handover delay, and the takeover.

## Wrong guesses

- The second checker reported 10 replaces acked for finished orders. It had ended an order when its live version was filled, but a
  pending larger replace keeps the order open and reserved. The checker was corrected, which made its exposure bound stricter.
- It also reported 11 `ALLOCATION_UNAVAILABLE` denials in the `per-venue` layout. The design permits them while a group is unreachable,
  so it now accepts them, but only within a second of a fault.
- The first fault plan assumed that the primary alternates between replicas 0 and 1. Replica 2 won, so six partitions hit only standbys.
  Later plans transferred the primary before each fault.
- A standby's slow disk seemed to slow the group: up to 313 ms at 50,000 requests/s, in a period with snapshots. At 20,000 requests/s
  before any snapshot, no wait exceeded 80 ms. The likely cause is that a commit then needs both other disks, and so sees their delays.

## Unexplained

- At 200,000 requests/s on separate machines, waits reached 1.9 s five seconds after a replica had rejoined. A run without faults
  reached 0.8 s at the same point, with 11 to 21% idle CPU on the primary's host. Its mean commit latency was 28 ms, at which the window
  of 16,384 entries allows about 590,000 entries/s, and the load needed 415,000. It was later traced to the packet rate: see
  [write-pacing.md](write-pacing.md).
- In one run at a load average near 100, a strategy process ended with an empty log, and `bench` exited with 3. The same workload
  passed on a later build. The error now includes the process's exit code.

## Every layout at 200,000 requests/s

These findings have commits, but no record of their runs.

| Commit | Finding | Change |
|---|---|---|
| 5b56882 | In `per-venue`, with an account at its notional limit, almost every entry retried the whole queue of waiting orders. The home group's engines fell minutes behind. | Each waiting request delays the next pass by 5 µs. |
| 2bc4f57 | Outcome lookups were 60% of a retry, and orders waited 1.6 s. | A deferred order skips the lookup. |
| 4f9204c | A one-way partition waited 1,173 ms. | Detection is 150 ms sooner. |
| 15640aa | In one simulator seed of 100,000, every standby needed an entry that was damaged on the primary, and the group never traded again. | That primary steps down. |
| 5d3520e | Recordings started at sequence 5. | See below. |

### The sequence violations

`verify` reported `SEQUENCE` violations in two [scale-out runs](topology.md). Venues that started late had given each strategy four
`SESSION_DOWN` events before its first logon, and `load` recorded only from the logon. Marking such a history as partial hid the violations, but
skipped the exposure, report and lifecycle checks. `load` now records a strategy's first run of the day from sequence 1.

## Accounts at their limits

A third checker and generator were written from the docs alone, in C++ and outside the repository. The checker
caught all 21 planted breaches, and takes about a minute for 32 million requests. Unlike `verify`, it checks waits, summed exposure and the firm-wide
rate on separate machines, using the clock of the one venue host. It does not check that a denial was justified.

The workload had 60 Zipf strategies with increasing, decreasing and permuted IDs, immediate and late retries, conflicts and cancel-alls. A tenth of the
orders were for 16 accounts, whose notional, position or rate limit, or all three, allowed about 70% of the demand. Peak use was 99.8 to 100% of each
kind of limit. No run broke promises 1 to 4 or the retry rule, and no engine fell into the earlier livelock. The one-second limit failed in three runs.

| Run, at 200,000 requests/s on separate machines | Fixes | Longest wait | Cause |
|---|---|---|---|
| `per-venue`, 20 s, no fault | None | 472 ms; 685 `ALLOCATION_UNAVAILABLE` | A |
| `per-venue`, 80 s, eight faults | None | **3,353 ms** at 20 disk operations/s; 922 ms after a power loss | C and D; B |
| The first run again | A, C | 405 ms; no such denial | |
| `shared`, 75 s, four slow disks and a one-way partition | A, C | **5,903 ms** at 300 operations/s; **16,787 ms** later | D; probably E |
| The same | A to D | **17,591 ms**, on a primary without a fault; **2,824 ms** after a handover | E; probably E |
| The same | All | 647 ms | |
| `per-venue`, 160 s, the eight faults and a replaced machine | All | 878 ms | |
| `per-venue`, 45 s, 30% of the orders at a limit | All | 868 ms, apart from a power loss on a whole group | |
| `per-account`, 135 s, and `shared`, 120 s | All | 477 and 225 ms, apart from the same | |

| | Cause | Change |
|---|---|---|
| A | Since 5b56882, a recall could take a grant back before the next pass used it. | [The recall is postponed](allocations.md#failures). |
| B | An order that was resent after a failover waited for an allocation twice. | The wait is halved after a takeover. Not measured alone. |
| C | The disk's stall timer restarted with each write, so writes of 300 ms never caused a handover. | It also measures how long an entry waits for its sync. Alone: 706 ms at 20 operations/s. |
| D | A late retry needs a disk read, which blocks its strategy. Reads of about 100 ms never reached the history thread's stall timeout. | A tick with progress cancels one blocked tick, not all. |
| E | The ID hash added the strategy times the golden-ratio constant. The generator multiplied its counter by the same constant, so new IDs collided with other strategies' old ones, and each collision read the disk. | The strategy ID is mixed first. |

The commits are 4057437 (A, B), 63d5782 (C, D) and 9c619aa (E). Afterwards 3,400 fresh `per-venue` simulator seeds and 600 others passed.
[performance-0.1.0.md](performance-0.1.0.md#faults-on-separate-machines) has the wait for each fault.

`bench --chaos` for 40 s on eight cores that other work shared, with all fixes. Only waits failed, all in the first 7 s of a run. Cold JVMs without spare CPU
are the likely cause, which was not confirmed.

| Layout | Requests/s | Longest wait (ms) | The generator's own longest lag (ms) |
|---|---|---|---|
| `shared` | 40,000 | 895 | 47 |
| `per-account`, one seed twice | 20,000 | **3,088**; **1,190** | 597; 79 |
| `per-venue`, one seed twice | 2,000 | **1,116**; 558 | 531; 73 |

### Wrong guesses

- A lagging standby showed heavy CPU steal, so its machine was replaced. The new one had up to 51%, and at most 1% after fix E: the steal came with
  the disk reads.
- Fix C was expected to cure every slow disk. The journal was not what blocked, since the standbys commit without the primary's disk.
- Fix D assumed that an idle history thread runs in every tick. It runs every 2 ms, and `failure_timeout_ms = 10` makes a tick 1 ms. An idle thread
  then counted as stalled in 2,284 of 2,999 ticks, and in none at 12, 20, 60 or 200 ms. The detector's tick now lasts at least 4 ms.
- The checker reported a rate limit exceeded by 0.6%. It had assumed that the load hosts' clocks were within 50 ms, and they were 70 ms apart. It now
  bounds each offset from the history and uses the whole second. The same history then peaked at exactly the limit.

### Remaining gaps

- In `per-venue`, a one-way partition and an allocation wait add up, to 878 ms so far. This is the closest to the limit.
- A disk whose reads take a few milliseconds blocks the history thread in too few ticks for a handover. Hundreds of late retries a second could
  still saturate it. This was not tested.

## Network and disk faults

The C++ checker and generator ran again in `shared`. The checker again caught all 21
planted breaches. Each gateway and the venue host had 8 vCPUs, and each of three load hosts 4. The MTU was 60,000 bytes and TCP used BBR, which affects
the packet loss figures. The full disk was an 8 GiB ext4 loop device.

| Build | Seed | Requests/s, duration | Faults | Independent checker | `verify`, which skips waits |
|---|---|---|---|---|---|
| 6586d70 | 3101 | 200,000, 130 s | Partitions, kills, power losses | Passed | Passed |
| 6586d70 | 3102 | 200,000, 125 s | One-way partitions, packet loss | Passed | Passed |
| 6586d70 | 3103 | 200,000, 105 s | Low and full disks | Passed | Passed |
| 6586d70 | 3104 | 200,000, 135 s | Partitions, SIGTERM, faults during a catch-up | **Failed: 87,117 waits, up to 1,413 ms** | Passed |
| 6586d70 | 3104 | 200,000 twice and 150,000, 12 s | The failed run's first partition, with CPU samples | Passed | Passed |
| 6586d70 | 3105 | 150,000, 95 s | One-way partitions, a kill, power losses | Passed | Passed |
| 9993015 | 3104 | 200,000, 135 s | The failed run's plan | Passed | Passed |
| 9993015 | 3102 | 200,000, 135 s | Packet loss, a kill, power losses | **Failed: 701,607 waits**, in [excluded cases](#waits-in-excluded-cases) | Passed |
| 9993015 | 3103 | 200,000, 72 s | Low and full disks, one at a time | Passed | Passed |

| Promise in the README or docs | Result in 188 million requests |
|---|---|
| Promises 1 to 4, and the retry rule | Held. Peak use was at least 99.9% of each kind of limit. |
| A failover delays orders for at most one second | Broken once on 6586d70; held on 9993015 |
| Trading resumes without an operator after a power loss on all three | Held three times |
| A restarted replica catches up from the journal, or from a snapshot if that is pruned | Held. It copied a snapshot after 15 s of downtime, and none after 3 s. See [below](#slow-catch-up) for the time. |
| A primary with low space hands over | Held twice, without a denial |
| With low space on every replica, orders are denied with `CAPACITY` until space is freed | Held: 295,724 denials |
| A replica with a full disk stops and loses nothing | Held, also when it was started again while full |
| SIGTERM makes a primary hand over | Held twice |

| Longest wait (ms); the fault is the primary's unless stated | 6586d70, 200,000/s | 6586d70, 150,000/s | 9993015, 200,000/s |
|---|---|---|---|
| One-way partition to the strategies | 972, 757, 664, 690, 776, 836, **1,413**, 599, 794, 770 | 663, 607, 538, 559, 542, 541 | 442, 589, 431, 408, 444, 591 |
| Partition from every host | 139 | | |
| Partition from the standbys; the venues; the strategies | 137; 423; none | | 145; 467; 372 |
| SIGTERM | 92 | | 42 |
| SIGKILL; until it had caught up from the journal | 116; 131 | 76; 68 | 176; 899 |
| SIGKILL; until it had caught up from a snapshot | 108; 345 | | |
| Power loss | 216 | 137 | 390 |
| Power loss while a standby catches up (exempt) | 1,058 | | 468 |
| Power loss on all three (exempt) | 5,049 | 4,343 | **8,529** |
| 1%, 5%, 30% packet loss | 227, 866, 416 | | 245, 788, 589 |
| 30% packet loss on a standby | 177 | | 40 |
| 1%, 5% packet loss on every host | 706, 826 | | 274, **1,567** |
| Low space; full disk; a standby's full disk | 68; 155; 67 | | 142; 185; 222 |
| Three full disks for 4 s, which stopped two replicas (exempt) | 6,991 | | |

### The broken limit

The handover came 0.6 s after the one-way partition, as in the other trials. The group then answered only 208,000 to 227,000 requests/s for 5 s. The backlog
collected at the two busiest strategies, with 58,000 pending requests against 13,000 for the other 58, and took 11 s to clear.

That run had no CPU samples. With the same seed, the successor's host had 13 to 23% steal and the backlog took about 2 s; with 2 to 7% it took about 1 s.
Lack of spare capacity is the likely cause, but was not proven.

In 9993015, clients suspend sending after 100 ms of silence, and the primary reports silent strategies after 50 to 75 ms. The time from the start of the fault
command to the takeover fell from 0.49 to 0.61 s to 0.36 to 0.40 s. The second build ran on new machines, whose successor had almost no steal, so the shorter
waits are not due to the change alone.

On 9993015, every takeover under load followed a fault or `transfer-primary`. On 6586d70, one did not: 7 s after trading resumed from three full disks, the
primary was silent for the failure timeout, and orders waited 512 ms. The cause is unknown.

### Waits in excluded cases

The checker has no exemption for packet loss, although the limit excludes it. A power loss on all three had an exemption of 10 s, chosen before the runs.
On 9993015, trading resumed after 5.3 s, but the backlog of a million requests lasted until 14 s. The exemption was not extended.

### Slow catch-up

A restarted replica usually caught up 3 to 11 s after it answered again, and once after 16 s. Two cases took much longer, with no CPU samples:

- After the 1,413 ms wait, the old primary was not caught up for 35 s. Five `transfer-primary` commands to it failed, so five partitions hit a standby.
- On 9993015, the standby whose disk had been full lagged for 59 s, until 12 s after the load ended. Only its state machine can have lagged by the middle of that
  period, since it was one of the two replicas that committed while the third was down.

### Not tested

- The systemd units: the machines did not run systemd.
- The other layouts on 9993015.

## Operator commands during faults

The order path was rebuilt, retries left the journal, and no earlier check had an operator. `tools/promise-check` was written from the
docs and the Python client alone.

Four recording strategies use increasing, decreasing, permuted and random IDs, the same ones on both trading days. They send retries of any age, conflicts
and bursts of up to 40 replaces, and restart up to 5,000 sequences back with requests pending. Three stay at a limit. `load` runs 20 more for 50 s.
Meanwhile gateways are killed, stopped, frozen and wiped, and a whole group is killed. The operator kills and resumes, cuts limits, loads positions,
revokes a key, transfers the primary, adds a venue, and closes, reopens and opens the day.

| Promise | Check |
|---|---|
| 1. Only acked requests arrive, unchanged. An acked order arrives or is canceled, and `day close` ends it. | `check_arrivals` |
| 1. Each report arrives once. Positions are the loaded ones plus the ledgers' executions, across days. | `check_reports` |
| 2. An ID arrives once, and never from a superseded epoch. | `check_duplicates` |
| 3. No admission exceeds a limit or adds to an excess, firm-wide and after a cut. | `check_exposure`, `check_rate` |
| A notional denial states the true exposure (with one group). | `check_denials` |
| 4. Events are dense and ordered, and equal in every resume and in the previous day's replay. | `check_sequences` |
| 5. A retry returns every field of the outcome. Other fields get `ID_CONFLICT`. | `check_retries` |
| 5. Delays and refusals last at most one second, except from a group's kill until one second after its start. | `check_waits`, `check_refusals` |
| Nothing is admitted during a kill or a closed day. A revoked key cannot log on. | `check_halts`, `check_revocation` |

Each run also inserts 11 defects into its own record, such as a lost fill and a limit exceeded by 1. All were detected in every run below.

### Results

No run broke promises 1 to 4 or the retry rule. Peak use of the notional and position limits was 100%. The runs had 12 cores of a machine
that other work shared, at load averages of 7 to 33, so the waits are no speed claim.

| Build | Layout, threads | Seed | Recorded answers; all arrivals | Longest wait (ms) |
|---|---|---|---|---|
| 9fd371e | `per-account` | 5 | 214,559; 309,702 | 517 |
| 9fd371e | `per-venue` | 6 | 223,281; 311,325 | 522 |
| 3782ffb | `shared`, pipelined | 7 | 132,121; 862,527 | 261 |
| 95c40c8, three clusters at once | `shared`, pipelined | 8 | 210,874; 903,202 | **1,360** |
| | `per-account`, split | 9 | 199,499; 301,836 | 406 |
| | `per-venue` | 10 | 198,351; 292,561 | 436 |
| e9e0b02 | `shared`, pipelined | 8 | 133,540; 857,185 | 258 |
| | `per-account`, split | 9 | 144,988; 274,745 | 230 |
| | `per-venue` | 10 | 136,254; 264,760 | 339 |
| 4a07e2d | `shared`, pipelined | 8 | 158,647; 872,582 | 293 |
| | `per-account`, split | 9 | 190,597; 298,466 | 664 |
| | `per-venue` | 10 | 165,343; 276,317 | 324 |

The failed run had 119 waits over one second. The longest began 12.4 s after all three replicas were killed, and 0.14 s after the exemption ended.
The outage had left 61,455 pending requests for three cold JVMs. Lack of spare CPU is the likely cause, but was not proven. The exemption was not extended.

### Wrong guesses

The checker was wrong four times. The table has the waits after these corrections, except that runs which had passed were not all checked again.

- Conflicts seemed to get the original outcome. The recorder had taken a replayed outcome for the answer.
- Arrivals seemed to come from old epochs. Each day's `venue.csv` has the logons of all days.
- A wait of 1,011 ms was the strategy's own restart and replay after its key was revoked. An abandoned request now counts from its resend.
- Waits of 1,382 and 1,436 ms were orders for the added venue before its process ran. They now count from its first logon.

### Late busts

| The bust arrives | Before | Now |
|---|---|---|
| During an account's move, after its positions were copied | Booked in the former group and then erased, without an alarm | `MOVED_ACCOUNT_EXECUTION` names the account, the symbol and the correction. |
| After the move | Only `OVER_LIMIT` in the former group | The same alarm |
| After its session was removed | Not booked, without an alarm | Still no alarm: a venue reports only to a session that is logged on. `reconcile` names the account and symbol, and restoring the session books it. |

### Changed fault tests

| Test | Verdict against 6971359, or its first version |
|---|---|
| `wipedVoterAdoptsEpochThatHasNoEntries` | As strict: it still fails if recovery does not adopt the epoch. |
| `strategyOnHalfOpenConnectionReceivesLaterEvents` | Weaker: it passed without the client's silence timeout. The old primary now leads first and no relay is reachable, so it fails. |
| `digestCoversStateAndEvents` | Weaker: its successors tested the two hashes, but not that replicas compare both. A scenario now fails without the event hash. |
| The retry tests that left the engine | Weaker: the denial's amounts, the rate allowance and a conflict behind a waiting order are asserted again. |
| `EngineFuzzTest` | Weaker: any entry could cause a second outcome. Now only one that repeats an ID can. |
| `StateImageHeapTest` | Weaker by 4 MiB: the setup shrank by 12 MiB and the cap by 8. The images' 14 MiB now have their own bound of 16. |
| `BadInputTest`, `CatchUpPacerTest`, two outages that expect `ORDER_TOO_OLD` | As strict, by reading; they follow intended changes. |

### Not tested

Partitions, power losses, disk and venue faults, memory durability, cancel-on-disconnect, send deadlines, backup and restore, upgrades, and rates above
20,000 requests/s. A client's record cannot show that two replicas held an entry.

## Release 0.3.0 on separate machines

`tools/multi-host plan --promise-check --rate 100000` ran on five virtual machines: three gateway hosts and the venues' host with 8 vCPUs, and the load's with 4.
Their traffic goes through tunnels with a round trip of at least 2 ms, and their speed varies. `load` sends 55,000 requests/s from 56 strategies, beside
the four recording strategies. The operator repeats its commands throughout, and opens the next day after the load.

Every 12 s a primary gets a fault: a kill, SIGTERM, a freeze, a wiped disk, a transfer, or a partition from its peers, a venue or the load. Then each
gateway host in turn loses power, which discards its unsynced writes and sync markers, and then all three do. An upgrade run has no power loss. It starts on 3a4138e, and between its
faults one replica at a time is upgraded, rolled back and upgraded again, before the activation.

Waits are exempt only from the time that two replicas of a group refuse connections until one second after all three are ready. All
[checks](#operator-commands-during-faults) apply to the recording strategies. For the load's requests, only waits, answers and promise 2 are checked.

| Build | Run | Seed | Recorded answers; all arrivals | Longest wait (ms) | Power loss on all three: longest wait (s) | Steal, %: highest mean; second | Result |
|---|---|---|---|---|---|---|---|
| 200ef8a | `shared` | 9101 | 321,149; 8,073,100 | 301 | 9.8 | 5.6; 14.0 | No violation. The runner failed: the checker took over 300 s. |
| 200ef8a | `per-venue` | 9102 | 313,830; 8,223,192 | 392 | 10.1 | 11.0; 50.0 | Passed |
| 200ef8a | `shared`, upgrade | 9103 | 468,404; 12,690,332 | 149 | | 8.3; 25.9 | Passed. The venues' host's steal was not kept. |
| 200ef8a | `per-account` | 9104 | 316,998; 8,124,115 | 178 | 6.3 | 2.3; 15.9 | Passed |
| dba7edb | `shared`, TLS | 9105 | 325,933; 8,347,059 | 449 | 7.5 | 3.7; 19.8 | Passed |
| 14f766d | `shared`, TLS, FIX, half the rate | 9106 | 290,838; 3,470,765 | **19,348** | 8.4 | 2.5; 17.9 | **Failed**: [waits and late orders](#a-fix-sessions-slow-recovery). Promises 1 to 4 held. |

With FIX venues, arrivals and `SESSION_DOWN` denials are also exempt for 6 s after a freeze, a broken path to a venue or a power loss; the recording strategies' acks are not.
The FIX links are plaintext, because the acceptor had no TLS then.

On one shared machine, `tools/promise-check` passed with `--tls` in `shared` (d59fa8e, longest wait 176 ms) and with `--venue-protocol fix` in `per-venue` (14f766d, 210 ms),
and with both and `--fix-spares` in `shared` (133fa23, 256 ms).
Its first FIX run did not end: it added a venue without the rolling restart that a FIX venue needs.

### A FIX session's slow recovery

The path to one venue was broken for 3 s, at second 72. The new logon succeeded at once afterwards, but requests then arrived at about 2% of their
normal rate for 16.5 s. Cancels waited up to 19.3 s, and 13 recorded orders arrived over 4 s after their submission. The venue had about 1,900 messages queued when the next fault came.

The gateway answers a ResendRequest with GapFills for the expired orders, between the cancels that it resends. For each GapFill, QuickFIX/J 2.3.1 counts from 1 to the new sequence number
(`SessionState.dequeueMessagesUpTo`), so the cost grows all day. Simulated runs and short benchmarks have small sequence numbers.
`bench` reproduced it on a saturated machine, at 24,000 requests/s with `ISOLATE_FROM_VENUE` for 4 s at second 75: the longest wait was 51 s, and five of six stack samples of the
venue's session thread were in its GapFill handler.

The venues also started cold, and were up to 4 s behind before the first fault. That fault, a partition from the peers, caused `SESSION_DOWN` denials and 12.3 s of reconciliation.

## The final check of 0.3.0

`tools/promise-check` recorded and judged six runs of 4ce095c on loopback, two at a time, with each node in its own process. None was repeated.
Their 18 vCPUs also ran seed sweeps at a lower priority and other tests, at peak load averages of 62 to 92, so the waits are no speed claim.

| Seed | Run | Faults | Recorded answers; all arrivals | Longest wait (ms) | Steal, %: mean; highest second | Mean idle CPU, % | Result |
|---|---|---|---|---|---|---|---|
| 9301 | `shared`, pipelined, `--load-rate 20000` | 9 | 246,522; 424,410 | **1,767** | 0.3; 3.4 | 4.6 | **Failed**: 900 waits, 57 refusals |
| 9302 | `shared`, TLS, FIX | 11 | 354,748; 316,414 | 952 | 0.5; 5.7 | 10.7 | Passed |
| 9303 | `per-venue`, TLS | 13 | 262,857; 314,182 | 333 | 1.8; 8.1 | 21.2 | Passed |
| 9304 | `per-account` | 10 | 203,302; 297,436 | 303 | 1.8; 7.3 | 21.5 | Passed |
| 9305 | `per-account`, TLS, FIX | 8 | 218,160; 311,737 | 293 | 2.0; 8.3 | 28.5 | Passed |
| 9306 | `per-venue`, FIX | 8 | 200,708; 283,227 | 274 | 2.3; 8.3 | 19.2 | Passed |

No run broke promises 1 to 4, the retry rule, a send deadline, a halt or a revocation. Peak use of the notional and position limits was 100%.
The checker detected its 13 inserted defects in every run. Four more were inserted into the records of 9301 to 9304, and detected: a notional limit exceeded by 1,
an arrival from a superseded epoch, refusals for 1.2 s and, except in `per-venue`, a wrong amount in a denial. `check_revocation` has no inserted defect.

### The failed run

All 900 waits began within 2 s after the exemption for a kill of all three replicas had ended. The outage had left 87,350 of the load's requests pending for three
cold JVMs, and that backlog took about 5 s to clear. During the waits, idle CPU was at most 0.1% and steal at most 0.8%. Seed 8 [failed at the same point](#results) on 95c40c8.

The one-second limit needs spare capacity, and its lack is the likely cause. No run on idle CPUs confirmed that. Two other factors may have contributed, and neither was measured alone:

- The primary changed five times in the 5 s after the first election, all within the exemption. Two primaries were silent for the failure timeout, one handed over for a lagging state machine, and two
  for "disk space is low, ID lookups are slow, or the event file or admin thread is stalled". Clients resend their pending requests after each change.
- Every gateway of both concurrent clusters pinned its journal thread to the same CPU, which handles the disk's interrupts.

These runs had no partitions, power losses, slow or full disks, venue faults or spare FIX sessions. Three planned runs were not started for lack of time: one with
`--fix-spares`, and two of `bench --chaos`.

## Fault tests changed since 0.2.0

The verdicts are by reading.

| Test | Verdict against 3a4138e, or its first version |
|---|---|
| `RetryCheck` | Weaker: any unsequenced denial could be an outcome. It now needs a journaled denial of a higher ID. |
| `EventJoin` | Weaker: `REPLACE_REJECTED` could excuse any request from arriving. Now only a replace. |
| `OrderAgeTest` | Weaker: a sudden network delay counted for 0.1 s. The test and its behaviour are restored for protocol version 3. |
| `StaleRequests` | Weaker: a clock jump anywhere in an epoch extended all of its deadlines. Now only one within 250 ms after the entry. |
| `StaleGroupScenarioTest` | Weaker: three cases no longer ran under version 3. Two run under both versions, and `RestoreScenarioTest` has the third. |
| `TopologyRemovalScenarioTest` | The session's return was dropped. It is tested again. |
| The waits of `tools/promise-check` | Weaker: an abandoned request now counts until its instance ends, and an added venue from when it listens, for refusals too. |
| `WaitCheck`, `SharedLimitScenarioTest`, `BackupTest`, moves without a restart | Stricter |
| `DivergenceTest`, `RelayTest` | As strict; they follow intended changes. |

These changed between a68c664 and 200ef8a.

| Test | Verdict |
|---|---|
| `HaltCheck` | **Weaker** than the rule: it excused a replace during a halt that was smaller than any acked version, so a halt that admitted 100, 50, 80 passed. Since 6a87d77 it compares with the newest version, as the engine does. |
| `StaleRequests` (7b36d0e) | Slightly weaker. A request must now be late in elapsed time too, which matches the promise for a forward clock jump. That deadline starts when the batch is first sent or synced, so a pause before then extends it. |
| `RiskOperations` (7b36d0e) | As strict: a limit counts from the first command that may have set it. |
| `SeedRun`, after a flood | Weaker, for phase 0 of 1 seed in 30: the exemption of overlapping faults lasts while the flooder receives at least 30 events in 60 ms. It covered every strategy; the others must now receive their events within one second (`LATE_EVENT`). No safety check is affected. |
| `RetryScenarioTest` | The stalled lookups are tested as before, and with a limit of 250 ms after the first 500 ms, which is stricter. The stall that must cause no handover fell from 126 to 120 ms. |
| `StateImageHeapTest` | As strict: the cap and the smallest passing heap both grew by 5 MiB, and the images' own bound is unchanged. |
| `HeapBudgetTest` | As strict: 1,440 MiB is the default heap, and both sides of the second case use one heap size. |
| `PerVenueCommandsTest` | As strict: no assertion changed. Its send deadline of 10 s exceeds its allocation wait of 8 s, so it no longer uses the default. |
| `EventStreamTest` | The same assertion after 2,000 cycles instead of 100. It states no time limit, but the change is unexplained in a commit that only restructures. |
| `OverloadTest`, `InFlightLimitTest` | As strict; they follow intended changes, and each old behaviour has a case for its replacement. |
| `DivergenceTest` | As strict: the group now recovers, and the third replica's state must be the correct one. |
| `BulkCancelScenarioTest`, `StaleRequestTest` | As strict: only version 2 holds requests behind a cancel-all, and version 3 has its own case. |
| `FrameObserver` | As strict: a request counts as sent at its first byte, and a relay's copy is not checked twice. |
| `tools/check-upgrade` | As strict: it accepts exit code 1 from 0.2.0, but still demands the message. |

These changed with TLS, FIX and the firm's limits in every layout.

| Test | Verdict |
|---|---|
| `ArrivalCheck`, `LedgerJoin`, `EventJoin`, `VenueArrivals` | As strict for simulated venues: each allowance needs a FIX row or reason. With FIX, a cancel may reach the venue without its order, which must then never arrive, and two kinds of report may leave ledger order. A repeated ID still fails. |
| `StaleRequests`, with FIX | Weaker than for simulated venues: a request counts as sent at the gateway's own SendingTime, not at its first byte on the wire. |
| `HistoryCheck`, `SeedRun` | As strict for simulated venues. FIX seeds have no restore run and no relay schedule. |
| `ExposureCheck`, `FirmLimitCheck` | As strict with one group. With accounts that span groups, the firm's open notional is checked in the ledgers, and only on days whose positions the history shows exactly. |
| `MonitoringServerTest`, `tools/check-upgrade`, the Python client's failover test | As strict, and they now also run with TLS. |
| `LedgerJoin`, later | Weaker, with FIX only: the rejected cancel of an order that has a replace may leave ledger order. It must still be delivered. |
| `HistoryCheck`, after a raised band or exchange rate | Those seeds are new, and omit the comparison of the gateway's final exposure with the history's. |
| Random FIX seeds (238d262) | **Weaker**: their venue now refuses a deposed primary's delayed reset, which QuickFIX/J accepts. Only scenarios cover that case, which is in [open-faults.md](open-faults.md). |
| Tests tagged `slow` | Unchanged, but `mvn verify` omits them, among them the chaos run, two layouts' fixed seeds and the power losses during a snapshot's installation. CI runs them. |

These changed with the reset on an open FIX connection, the cancels of detached orders, overdrafts and venue details.

| Test | Verdict |
|---|---|
| `FixScenarioTest.overtakeReset` | The same assertions, but **narrower**: it forced the fallback to a new connection, so no test delayed the normal reset. Both of its tests now also delay the reset on the open connection. |
| `SequencedSessionTest`, the reset flag | As strict: the exact messages follow the new handshake, and the order still waits for the reset. |
| `SequencedSessionTest`, a detached session | Stricter: a later day no longer releases the exposure by itself. A new case keeps the check of the order's own day. |
| `HeapBudgetTest` | As strict: the old cases keep their heap sizes, without FIX sessions. No test compares the FIX estimate with an allocation. |
| `fix-unanswered-order-kept.patch` | As strict: it removes the same call. |
| `RandomOperator`, `DayOperations`, `VenueOperations` | Stricter: every FIX venue can be detached, its day can reopen, and its session must come up. |
| `VenueNode` | As strict: it catches only the injected crash, in one more read. |
| `SharedLimitPropertyTest`, `RandomGroupTrading` | As strict: the old cases have the same random draws and conditions. |
| `HistoryModel` | Stricter: it also compares venue details, and draws no further random number. |

## The check after the last fixes of 0.3.0

Seven runs of `tools/promise-check` ran one at a time on 18 vCPUs, and none was repeated. Steal and idle time are those vCPUs', from a run's start to the end of its checks.
Run 9407 used 0c81cc03, which changes FIX resends, and the others 0425711c.

| Seed | Run | Faults | Recorded answers; all arrivals | Longest wait (ms) | Steal, %: mean; highest second | Mean idle CPU, % | Result |
|---|---|---|---|---|---|---|---|
| 9301 | `shared`, pipelined, `--load-rate 20000` | 11 | 164,518; 478,858 | 95 | 8.0; 27.2 | 57.5 | Passed |
| 9402 | `per-venue`, TLS | 11 | 200,210; 309,586 | 326 | 12.7; 31.4 | 46.4 | Passed |
| 9403 | `shared`, TLS, FIX with spares | 9 | 167,476; 298,234 | 93 | 2.1; 16.2 | 56.1 | Passed |
| 9404 | `per-account` | 11 | 169,392; 287,905 | 235 | 5.2; 19.2 | 56.5 | Passed |
| 9405 | `per-venue`, FIX | 9 | 179,995; 291,751 | 212 | 5.0; 19.5 | 49.0 | Passed |
| 9406 | Network namespaces, `shared`, `--rate 50000` | 8 | 218,371; 2,897,594 | 137; the load's 274 | 5.1; 20.9 | 53.3 | Passed |
| 9407 | Network namespaces, `shared`, FIX, `--rate 20000` | 8 | 226,523; 1,158,713 | 235; the load's 698 | 11.1; 37.5 | 45.8 | Passed |

Every run reached 100% of the notional and position limits, and detected its 13 inserted defects. The waits omit the exempt periods: 5.5 to 7.6 s for a group's kill,
and 6 s for a FIX session after a freeze or a broken path.

Run 9301 has the options of [the failed run](#the-failed-run), but **does not show that the failure is fixed**. Its CPUs were 57.5% idle instead of 4.6%,
and the group's kill left about 37,000 requests pending instead of 87,350.

The last two runs used `tools/multi-host-namespaces` with `--promise-check --duration 130 --fault-interval 12 --last-fault-time 96`, and gateways that did not spin.
The script plans two load hosts and `--promise-check` permits one, so they also had `--load-hosts 192.0.2.5`. The unused sixth host then prints an error.

| The load's longest wait (ms) | 9406 | 9407 |
|---|---|---|
| Before the first fault | 21 | 698 |
| `PARTITION`; `ISOLATE_FROM_STRATEGIES` | 95; 216 | 249; 288 |
| `ISOLATE_FROM_VENUE` | 134 | 3,342, exempt |
| `PACKET_LOSS`; `KILL` | 117; 78 | 528; 72 |
| `ISOLATE_EACH_FROM_VENUE`; `RELAY_THEN_PAUSE`; `RELAY_THEN_PARTITION` | 144; 275; 224 | |
| `WIPE_DISK`; `TERMINATE`; `PAUSE` | | 60; 58; 3,080, exempt |

### Findings outside the checks

None loses an order or exceeds a limit. All were open on 0c81cc03.

| Finding | Evidence |
|---|---|
| `config apply` can give a group a share of 0 of a strategy's limit, which `limits set` refuses. `StrategyLimitTransfers.setShares` has no such check. | A strategy with `--max-orders-per-second 1` gained a second group. The command succeeded without a warning, and the first group then denied its orders with a limit of 0. |
| The guarantees say that a waiting FIX session's new orders are denied after one second. On a path that drops packets, that second starts only after the adapter's timeout of 3 s. | In 9407, `ISOLATE_FROM_VENUE` caused no `SESSION_DOWN` denial, and requests waited up to 3,342 ms. |
| A Java client with decreasing IDs neither sheds nor gets the new back-pressure, because only a higher ID sets `hasIdGap`. | By reading |
| In the test venue, `FixMarket.advanceTime` can take a request that `fromApp` has just queued. `fromApp` then returns before the ledger write, so a crash can leave a file store with the number of an unrecorded request. | By reading. It would fail a correct gateway. |

### Promises that these runs do not cover

| Promise | Gap |
|---|---|
| 1. Two replicas have synced an acked order. | A client cannot observe that, and a kill keeps unsynced writes. No run had a power loss. |
| 3. Risk limits | Only an account's gross notional, position and rate limits. No open notional, and no limit of a strategy or the firm. |
| 5. One second | On loopback, the load's waits are not checked, and the load ends after 50 s. In 9402 and 9403, it had no wait from the group's kill. |
| Any combination of faults | One fault at a time, beside the operator's commands. No one-way partition, clock jump, venue crash, or slow, full, old or corrupted disk. |
| FIX sessions | No watchdog. Nothing requires a `SESSION_DOWN` denial, or that a spare takes new orders, within the exemption. |
| The README's rates and latencies | The load was at most 28,000 requests/s. |

### Fault tests changed since 8d141e1c

The verdicts are by reading.

| Test | Verdict |
|---|---|
| `SeedRun`, `HistoryCheck` (4b7994cc) | Stricter: only the flooding strategy is exempt while its backlog drains, and `LATE_EVENT` applies to it afterwards. |
| `ScopeLimitChanges` (db9d7b06) | Stricter: a group is held to its share. The expected shares come from the product's `LimitShares`, but their sum is checked separately. A group that gains the strategy is held only to the whole limit, as before. |
| The proxy's read interval (b8dd9ace, 4ec11f5f) | As strict: it only delays bytes, the delay counts as a wait, and a partition still holds every read. `ProxyLinkTest` no longer covers an interval of 0, which every other link uses. |
| The FIX venue's batches and joined reports | As strict: an arrival's time is taken when it is matched, the ledger is written before a report, and the byte stream is unchanged. Only the memory store batches, so these seven runs did not. |
| The FIX venue's queue of 512 | The same checks, but **narrower**: at a disconnect, QuickFIX/J holds at most 512 of the old primary's messages instead of 10,000. |
| `bench` with FIX, as a whole | The same limits, but an **easier workload**: a faster venue, fewer wakeups, balanced sessions and no spinning. Its shorter waits are not the gateway's gain alone. |
| `OrderAgeScenarioTest` | As strict: the expected limit follows the default, 850 ms must still trade, and 920 ms must be denied. The new case has a partition, not the slow commit in its name. |
| `SequencedSessionTest`, two refused cancels (a2e39150) | Stricter: the exposure must stay reserved, in one case until a resync, and the alarms' assertions remain. |
| `WaitCheck`, with a maximum age of 900 ms | Almost as strict: an order denied as too old waits until the group's next acked order arrives. That order may be for a faster venue. In the second after an exemption, such a denial is exempt, now from 900 ms. |
| `tools/promise-check`, with that age | **Weaker by up to 100 ms.** A denial ends its wait, and `check_refusals` measures only to the last denial. An order that was acked at 950 ms and arrived at 1,050 ms failed; it is now denied at 950 ms, and passes. `MAX_ORDER_AGE_NS` is also still one second. |

The last gap hid nothing here. In all seven records, every `ORDER_TOO_OLD` outcome overlaps a group's kill, and `check_late_orders` also passes with 900 ms.
The checker now has that age, and a wait that ends in such a denial is a violation.

## The check after the last fixes of 0.5.0

Two model-written checks, made from the docs and apart from the gateway's code, ran on the final code, 2f440295. They are not in the repository. Python strategies and scripted
OUCH and FIX venues record every message while real gateways fail on loopback, at a few hundred requests a second. Each checker must also reject altered records, and did.

The faults were kills, freezes, partitions, handovers, wiped, old and damaged disks, and stalled or closed venue connections. The procedures were a voter change, promotions,
restores, and a mid-day upgrade from 0.4.0. Each check had three CPUs, which a full CI shared, at a host load of up to 53. An earlier pass ran on ce7db7da.

| Promise | Verdict |
|---|---|
| 1. Acked orders and fills are never lost | Held, also with two lost disks of five. Positions equal the venues'. |
| 2. Each ID reaches its venue at most once | Held, also after a restore or a promotion |
| 3. Exposure stays within a limit | Held for position limits across OUCH and FIX, and for gross notional with each order type |
| 4. Events are in order, and a replay equals them | Held |
| 5. A retry returns the original outcome | Held |
| 5. One second | Held for acks and denials, apart from the stall below: at most 0.77 s. Orders waited up to 2.5 s for a FIX venue that kept the old logon, a documented exception. **Not held** on a saturated session with a throttle of 10, a known issue: up to 1.8 s, and 0.63 s at a throttle of 100. |
| Throttles, pools, order terms, kills and the day's close | Held |
| A voter change, promotion, restore and upgrade | Held |
| A replica with damaged, old or foreign files recovers or stops | Held |
| Metrics, the audit index and `reconcile` agree with the records | Held |

Four findings of these checks on 363122a4 no longer occur: an OUCH bust that was missed without an alarm, a self-trade's bust after a promotion, `reconcile` for an OUCH venue,
and a foreign event file over a running replica's. The distribution, built from a fresh clone and unpacked elsewhere, passed its `demo` with a longest wait of 325 ms.

### Other failures that the checks reported

| Failure | Cause |
|---|---|
| Two of 24,019 requests waited 1.28 s in the run with damaged files. | The one process of the strategies and venues had stalled. The takeover had ended a second earlier, the venues' own reports paused too, and a Heartbeat that the gateway sent meanwhile was read 0.43 s late. The earlier pass had at most 0.56 s. The same seed on six CPUs had at most 0.26 s. |
| One checker crashed in its self-test, after the record had passed. | It altered an ack with a fixed sequence number, which this record lacked. With the next ack instead, it detected all eight alterations of the same record. |
| In the earlier pass, a venue got 337 messages in a second at a throttle of 300. | Release 0.4.0 sent them, before the upgrade. Afterwards the most was 300. |

### Not covered

- Separate machines, packet loss, a power loss, a clock step, and a slow or full disk.
- The README's rates and latencies, TLS, several groups, and the Java client outside `demo`.
- Limits on rates, and those of a strategy or the firm.
- A FIX client across a failover under load. It ran only in directed cases, such as restores and the upgrade.
- The time until an order reaches its venue, during that venue's own faults or in a saturated pool.
- Real venues. The scripted ones follow the specifications, as a model read them.
