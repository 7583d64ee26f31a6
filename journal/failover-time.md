# Failover time

## Problem

At 200,000 requests/s, the longest wait should be 50 ms after a crash, 135 ms after a freeze or partition, 200 ms from a
freeze with 60,000 requests in doubt, and 20 ms for a handover. Single runs with a failure timeout of 100 ms had given:
`PAUSE` 153, `PARTITION` 142, `ISOLATE_FROM_VENUE` 361, `STALL_THEN_PAUSE` 529, `TRANSFER_PRIMARY` 24 and `KILL` 69 ms.
The timeout was then cut to 75 ms. The goal was a distribution, and 500 takeovers without a violation.

Of 1,300 takeovers, 1,145 were in runs without a violation. **One run broke the one-second limit**, and its cause is not proven.
The sections below cover the first 620, and "A second series" the other 680. The last section has the current figures.

## Runs

`bin/rakestone bench --rate 200000 --chaos --seed N --duration S --chaos-actions LIST`, in disk mode, on 32-vCPU virtual
machines that ran nothing else. Their hosts had other tenants. *vCPU wait* is the time that the vCPUs waited for a host CPU,
summed over the run. Runs 1 to 3 are commit 62920b4, and the others f3fb664. Each group of three had its own machine.

| Run | Seed | Actions | Seconds | Takeovers | Longest wait, ms | Violations | vCPU wait, s |
|---|---|---|---|---|---|---|---|
| 1 | 1 | Default | 60 | 38 | 504 | 0 | 32 |
| 2 | 2 | `KILL,KILL,KILL,TERMINATE` | 30 | 6 | 132 | 0 | 12 |
| 3 | 3 | The same, with huge pages for `malloc` | 30 | 5 | 126 | 0 | 22 |
| 4 | 4 | `PAUSE,TRANSFER_PRIMARY` | 150 | 155 | **1,866** | **94,499** | 369 |
| 5 | 5 | `PAUSE,PARTITION,PARTITION,TRANSFER_PRIMARY` | 150 | 151 | 175 | 0 | 119 |
| 6 | 6 | `PARTITION,STALL_THEN_PAUSE,ISOLATE_FROM_VENUE,TRANSFER_PRIMARY` | 100 | 85 | 488 | 0 | 9 |
| 7 | 4 | As run 4 | 150 | 162 | 120 | 0 | 4 |
| 8 | 7 | `KILL` | 62 | 7 | 122 | 0 | 40 |
| 9 | 8 | `KILL`, with huge pages for `malloc` | 62 | 11 | 174 | 0 | 16 |

In every run, each epoch change belonged to an injected fault, every request was answered, and no node logged an error.

## Longest wait per takeover

`max_wait_ms`, rounded. Run 4 has its own rows.

| Action | Takeovers | Min | p50 | p90 | Max | Target | Above target |
|---|---|---|---|---|---|---|---|
| `KILL`, and one `WIPE_DISK` | 30 | 61 | 92 | 131 | 174 | 50 | 30 |
| `TERMINATE` | 1 | 23 | 23 | 23 | 23 | 20 | 1 |
| `TRANSFER_PRIMARY` | 176 | 5 | 10 | 23 | 166 | 20 | 19 |
| `TRANSFER_PRIMARY` in run 4 | 89 | 12 | 28 | 67 | 1,779 | 20 | 67 |
| `PAUSE` | 111 | 88 | 103 | 115 | 168 | 135 | 2 |
| `PAUSE` in run 4 | 66 | 92 | 113 | 134 | 1,866 | 135 | 6 |
| `PARTITION` | 99 | 91 | 105 | 120 | 175 | 135 | 2 |
| `STALL_THEN_PAUSE` | 29 | 418 | 454 | 477 | 504 | 500 | 1 |
| `ISOLATE_FROM_VENUE` | 19 | 289 | 314 | 324 | 329 | 1,000 | 0 |

`STALL_THEN_PAUSE` includes the 300 ms before the freeze. `ISOLATE_FROM_VENUE` has no target but the one-second limit; nine
more isolations ended before a handover, with waits of 162 to 278 ms. Faults on a standby cost 5 to 57 ms. In run 7, which
had the least vCPU wait, the worst of 67 freezes was 120 ms and the worst of 95 handovers 26 ms.

## The violation in run 4

Three consecutive faults, 135 to 137 s into the run, had waits of 1,866, 1,779 and 1,098 ms. Only the `WAIT` check failed:
the report lists it last, and it was the first in the list.

The probable cause is CPU contention on the host. **It is not proven**, because that run's logs and per-second steal time
were not kept, and a stall of the shared disk would look the same.

- The first of the three takeovers was normal: 12 ms from detection to sending. In the next two, every phase was slow:
  election 272 and 96 ms, epoch start 151 and 69 ms, reconciliation 221 and 139 ms.
- The whole run was slow. Its median election in a handover took 4.1 ms, against 1.4 ms in run 7.
- Run 7 repeated the commit, seed and duration, to look for a cause that depends on the trace, such as table growth after
  27 million requests. Its waits from 130 to 141 s were at most 107 ms. That makes such a cause unlikely; it does not cancel run 4.

Nothing was changed. The next long run should record `/proc/stat` and `/proc/diskstats` each second, and keep its logs.

## Where the time goes

Medians of the `Takeover:` log records, in milliseconds, from one run each.

| Action | Run | Detection | Election | Epoch start | Reconciliation | In doubt |
|---|---|---|---|---|---|---|
| `KILL` | 8 | 44.9 | 7.4 | 2.2 | 10.5 | 284 |
| `PAUSE` | 7 | 75.0 | 1.3 | 1.5 | 3.1 | 185 |
| `PARTITION` | 5 | 75.0 | 1.9 | 2.2 | 2.8 | 234 |
| `STALL_THEN_PAUSE` | 6 | 75.0 | 1.8 | 2.1 | 60.1 | 59,687 |
| `ISOLATE_FROM_VENUE` | 6 | 0 | 1.7 | 1.7 | 11.5 | 9,396 |
| `TRANSFER_PRIMARY` | 7 | 0 | 1.4 | 1.2 | 1.2 | 163 |

- After a freeze or a crash, 20 to 30 ms of the wait lie outside these phases. That time includes the strategies' logons and
  their backlog, and was not broken down.
- An isolated primary hands over after about 290 ms, of which 200 ms are the deliberate delay in [elections.md](elections.md).
- In the `KILL` runs, the new primary may have restarted only seconds earlier, which probably explains the slower election and
  reconciliation. The slowest rejoin after a restart took about 6 s in each of runs 1 to 3.

## Crash detection: huge pages for `malloc`

Detection alone uses most of the 50 ms, because a killed process's descriptors close only after its memory is freed. This is the
time from SIGKILL of an idle JVM until its pipe closed, on a shared machine with a load average of 12:

| Memory | Resident MiB | In huge pages | Milliseconds |
|---|---|---|---|
| 16 MiB heap | 63 | 26 | 1, 1, 11 |
| 1,280 MiB heap, 4 KiB pages | 1,374 | 0 | 202, 247, 200 |
| 1,280 MiB heap, huge pages | 1,378 | 1,336 | 13, 1, 19 |
| The same, and a 300 MiB direct buffer | 1,677 | 1,336 | 108, 92, 93 |
| The same, with `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` | 1,677 | 1,636 | 20, 23, 20 |

**Wrong guess:** that the tunable would do the same for a gateway. It was set for all processes of the run:

| | Default (runs 2, 8) | Tunable (runs 3, 9) |
|---|---|---|
| Median detection, ms | 39, 45 | 46, 42 |
| Median wait, ms | 83, 95 | 92, 92 |
| Anonymous MiB in 4 KiB pages, per gateway (runs 8, 9) | 277 to 344 | 198 to 271 |

It moves only about 63 MiB to huge pages and gains nothing measurable, so it was not adopted. The crash target remains
missed. Not tried: finding what holds the other 200 MiB in 4 KiB pages, and shrinking it or moving it to huge pages.

## A second series

Three runs of 215 s on commit eaad82c, with `--chaos-actions PAUSE,TRANSFER_PRIMARY,PARTITION`, on a 32-vCPU machine that also ran the test
suite. None had a violation. The waits are median / longest in ms, and include faults on standbys.

| Seed | Takeovers | `TRANSFER_PRIMARY` | `PAUSE` | `PARTITION` |
|---|---|---|---|---|
| 101 | 230 | 20 / 61 | 105 / 256 | 105 / 136 |
| 102 | 222 | 18 / 77 | 105 / 248 | 114 / 194 |
| 103 | 228 | 22 / 165 | 105 / 161 | 113 / 225 |

These runs do not explain run 4. The report should record the host's steal time and the longest sync of each second, so that the next such
wait can be attributed.

## Crash detection, second attempt

A kernel profile of the exit put nearly all of its time in freeing 4 KiB pages, at about 1 µs each. They were the journal's 64 MiB tail,
about 150 MiB of the JIT compiler's freed `malloc` memory, and 35 MiB of class archives. Three kills per row, on a shared machine:

| Variant | MiB in 4 KiB pages | Detection, ms |
|---|---|---|
| Before | 296 | about 45 |
| The tail on the heap, and `-XX:TrimNativeHeapInterval=1000` | 139 to 202 | 49, 55, 50 |
| **`glibc.malloc.hugetlb=1` with `arena_max=1`, `mmap_max=0` and a 16 MiB `top_pad`** | 72 | 37, 35, 29 |

The tunable had failed before because it did not reach the per-thread arenas. The order path does not call `malloc`, so one arena costs
it nothing. What remains is mapped files and the huge pages themselves.

Rejected without a measurement: a helper process or a thread with its own descriptor table, which would close a socket before the memory is
freed. Both need native code in the JVM's process. A failure timeout of 25 ms would hide the delay, but a young collection takes 27 to 43 ms.

The failure timeout went from 75 to 60 ms. [flood-control.md](flood-control.md) covers the order in which the backlog is admitted.

## A third series

Commit e1d0d29, on 24 cores of a shared machine. [performance-0.1.0.md](performance-0.1.0.md#failover) has the distribution.

| Seed | Actions | Seconds | Takeovers | Fenced messages | Longest wait, ms | Violations |
|---|---|---|---|---|---|---|
| 201 | `PAUSE`, `TRANSFER_PRIMARY` and `PARTITION` three times each, and `STALL_THEN_PAUSE` | 480 | 499 | 2,802,668 | 513 | 0 |
| 202 | `KILL` five times, and `TERMINATE` | 180 | 34 | 0 | 856 | 0 |

After a kill, detection took 19 to 35 ms, and the election, the epoch start and the reconciliation together typically 6 to 10 ms.

The new warning for slow writes explained the one long wait. The takeover had taken 56 ms. From 2.7 s later, for two seconds, all three
replicas logged simultaneous writes of 58 to 228 ms. The killed replica was catching up then, but none of the other 42 restarts had a slow
write. Why the shared disk stalled is not known.

## Separate machines, with the relay and adaptive timeouts

`tools/multi-host` on commit `e9e0b02`, `shared` layout, six 8-vCPU virtual machines, one run per row. No request was unanswered.

| Run | Longest wait after each fault, ms | Mean steal by host | Ledgers |
|---|---|---|---|
| 200,000/s for 60 s | Freeze 130, crash 88, freeze 140 | 0.9 to 14% | Not checked |
| 1,000/s for 50 s | Crash 77 | 0.1 to 11% | Verified |
| 1,000/s for 50 s | A gateway cut from every host 324 and 165, crash 69, a load host cut from two gateways 300 and from the third 21 | 0.1 to 38% | Verified |

## Stages on one host

`bench --rate 200000 --duration 22 --chaos --chaos-actions TRANSFER_PRIMARY,TRANSFER_PRIMARY,PAUSE` on 32 vCPUs that ran nothing else. Commit 88973ab alternated with
the same plus [venue pacing](scale.md). All six runs passed. Times are in ms.

| Build | Steal, ms/s | Handovers | Shortest, longest wait | Freezes: shortest, longest wait |
|---|---|---|---|---|
| 88973ab | 929; 1,656; 1,193 | 19; 19; 19 | 9, 30; 10, 39; 10, 45 | 69, 78; 72, 80; 71, 76 |
| With pacing | 840; 2,507; 651 | 19; 18; 20 | 9, 22; 15, 73; 9, 34 | 72, 77; 81, 93; 72, 76 |

The stages are the range of the runs' medians. The floors are estimates, from 0.25 ms for a sync and 0.5 ms for a commit.

| Stage | Handover | Freeze | Floor |
|---|---|---|---|
| Detection | 0 | 60 | The failure timeout |
| Election | 1.3 to 2.0 | 1.4 to 1.9 | 0.6: two syncs in sequence |
| Epoch start | 2.2 to 3.8 | 1.9 to 2.6 | 0.5: one commit |
| Reconciliation | 3.5 to 7.1 | 2.6 to 3.8 | 0.7: two venue round trips and one commit |
| The rest: logons, resends and the backlog | About 8 | About 8 | 1: two commits |

No stage dominates a handover, and the median wait follows the steal time. The target of 10 ms for the worst is missed. Nothing was changed. Not tried: waking and
pinning the successor's order path at the start of the election; its threads sleep until the epoch has started.

Crashes ran only on a machine with a load average of 37 and 22 ms/s of steal: 54, 96 and 246 ms, of which detection took a median of 35. That run's ten handovers
cost 29 to 236 ms, and its one freeze 108.

## Over FIX

The targets at 200,000 requests/s with a million working orders are 500 ms for a freeze, 100 ms for a crash, and one second for `STALL_THEN_PAUSE`. **Only the first is met.**

Every run is `bench --rate 200000 --working-orders 1000000 --strategy-processes 60 --venue-protocol fix --fix-acceptor lean` for 12 to 34 s, on a 32-vCPU host that ran nothing else. The first fault came
after 10 to 13 s. Temporary log records gave each session's phases. The rows are successive builds, which also differ in unrelated changes.

### A freeze

Times are in ms from the freeze, by run. The old primary's sockets close when the watchdog has killed it, and until then the venue refuses each logon.

| Build | Steal, ms/s | Sockets closed | Last session open | Longest wait |
|---|---|---|---|---|
| Before; the third replica still replayed. Two of the runs had other trap limits. | 1,927; 743; 2,730; 1,799 | 514; 553; not recorded twice | 1,232; 954; 1,109; 1,096 | **1,833; 981; 1,269; 1,353** |
| The watchdog's timeout follows the clock; the second run with a profiler | 9; 25 | 320; 290 | 500; 350 | 489; 374 |
| And a hold of 25 ms, not kept; in the first run the third replica still replayed | 2,251; 36 | 310; 325 | 440; 505 | **554; 591** |
| **A timeout of 150 ms, without the hold** | 6,715; 1,218; 1,451 | 235; 215; 200 | 355; 345; 330 | 434; 384; 371 |
| With a hold of 100 ms, not kept | 2,620; 2,123; 115 | 205; 245; 225 | 295; 345; 290 | 357; 422; 320 |

No run after the first row refused an order; those of the first refused 45,000 to 126,000. The last two rows alternated.

- **The watchdog took twice its timeout.** It counted ten ticks of 25 ms, and after each it read the state of every thread in bash. That took 2.5 ms for 25 threads on a
  busy machine, and a gateway on 32 cores has several times as many. It now ends the timeout by `/proc/uptime`, once half of the ticks have passed, so a pause of the whole host still kills nothing.
- **Its timeout is 150 ms where the failure timeout is 60.** The standbys have replaced the primary by then, and the backlog is a third shorter. The cost: a freeze of 150 to 250 ms now needs a restart.
- **The first session opens about 15 ms after its connection, and the last 100 to 170 ms after it.** A recovery takes three or four round trips through the journal, and those of the later sessions wait behind the
  backlog that the first ones have released.

Commit db9dcae1 let an open session send its oldest 512 requests, and then held it for up to 25 ms while others recovered. That was too short, since assigning the backlog's slots alone keeps the engine busy for about as long.
With 128 requests and 100 ms, the last session opened 51 to 68 ms after the median connection instead of 103 to 112, and the mean of the longest waits was 30 ms lower. **It was reverted:** the target is met without it,
and one unreachable or distant venue would delay every other venue's cancels for those 100 ms.

Not built: a logon as soon as the old primary's replication socket closes. The retries are 50 ms apart, so it would gain 25 ms on average.

### A crash

Eight crashes cost 97, 101, 115, 140, 147, 149, 225 and 242 ms; those of 115 and 242 had other trap limits. Nothing was changed for them.
The run with 97 had a wait of 218 ms ten seconds later, during the restarted replica's replay.

| Phase | ms | Cause |
|---|---|---|
| Until the sockets close | 29 to 80 | The kernel first frees the process's memory |
| Election | 2 to 5 | |
| Epoch start | 2 to 7; twice 61 and 115 | The successor's engine lagged. A standby's engine waited for a CPU for 20 to 40% of the time. |
| Until the last session is open | 47 to 89 | The first is open after 7 to 18 ms, as above |

### 60,000 requests in doubt

| Duration of the fault, with its stall of 300 ms | Steal, ms/s | Last session open, ms | Longest wait, ms |
|---|---|---|---|
| 1 s, before the watchdog's changes | 98 | 1,625 | **1,923** |
| 0.5 s | 11; 1,360 | 880; 1,000 | **1,004; 1,092** |

The proxy withholds the old connection's close behind its requests, as TCP would, so no watchdog can free the logon before the fault ends. The venue then executes the 60,000 requests, and resends their reports to the
new connection. From the end of the fault, the last session needed 380 to 630 ms. The engine's profile in that time is flat.
A fault of over about 0.9 s cannot meet the target at any speed.

### The stall's phases

**The target of one second in each of 20 is still missed.** The faults last 0.5 s, with their stall. Temporary log records gave each session's phases, and the new primary's progress in steps of 50 ms.

| Phase, on a quiet host | ms from the fault's start | What bounds it |
|---|---|---|
| The successor serves | 365 to 370 | The stall and the failure timeout |
| The old connections end | 500 | The fault |
| The connections that succeed | 515 to 600 | Retries are 50 ms apart, because venues limit logons |
| Logon replies | 530 to 650 | The venue reads the old connections first |
| The first session is open | 555 to 640 | |
| The last session is open | 820 to 950 | The engine is saturated, so each round trip waits about 100 ms behind 10,000 to 16,000 entries |
| The longest wait | Usually 20 to 90 more | Probably a gap-filled order: see below |

- **The engine's throughput is the limit.** It handles about 130,000 requests by the last opening: those in doubt, and the backlog of the sessions that are already open. Each costs about 2.6 µs, against 0.85 µs for the answers of
  such a backlog in a scratch benchmark that has no venue feed and no admissions.
- **Wrong guess: that the venue executes the 60,000 requests.** In most faults it gets a minority, and the successor resends the others. The proxy closes its socket with unread reports, so the reset probably discards them. A real
  network can do that too, so the proxy was left alone.
- An order that its strategy has canceled meanwhile is gap-filled, and ends only with the answer to that cancel, which is deep in the backlog. That fits the runs in which only 12 to 46 requests waited over a second. Those requests were not traced.

| The saturated engine's work, with the first two changes below | Share |
|---|---|
| Runs of answers, with the slots that they release | 27% |
| Other messages: fills, rejected cancels, and Heartbeats, which assign a backlog's slots | 23% |
| Copying for the venue threads, mostly resends | 17% |
| Admissions | 10% |
| Timers, which scan the waiting requests | 8 to 12% |
| Prefetching | 5% |

The host's steal varied more than any change gained, so the evidence for each is its share of a profile, and not a wait.

| Change | Evidence | Kept |
|---|---|---|
| A connection stores the [implied requests](implied-requests.md) in doubt | Each resent report had scanned them: 14% of the engine's samples, and 2% afterwards | Yes |
| Resent reports are journaled in runs, and take the plain path within a gap | The general path's booking of reports fell from 27% of the samples to about 10%, with the previous change | Yes |
| A pool's blocked member scans its queue only at its timer, only if a member is open, and reads no order for a cancel | 10% locally in a stall, and 38% while a venue held the logons for 6 s | Yes |
| The timer's scan prefetches its orders | 3.3 to 5.5 ms instead of 9 to 12 for about 60,000 waiting requests, in the scratch benchmark | Yes |
| A snapshot pauses for a backlog in a takeover's first second | Its scan had 5 to 8% | Yes |
| The warm-up's FIX venues stall before each takeover | It resends 3.6 times as much. In a first takeover, 16% of the samples had been in interpreted or C1 code. Not profiled afterwards. | Yes |
| The same prefetch before answers and slots | 690 to 1,020 ns an answer, against 790 to 870 | No |
| A slow start: a window of 256 unconfirmed requests, and 16 more in each millisecond | 1,058 and 899 ms against 1,278, 910 and 866, under unequal steal and without the watchdog. A freeze cost 387 ms, as before. | No; the commit "Remove the slow start of FIX sessions" reverts it |

Every stall with the watchdog, in order. The faults of one run are 16 to 20 s apart, so the previous target has at best just rejoined.

| Build and JVM options | Steal, ms/s | Longest waits, ms | Refused orders |
|---|---|---|---|
| Before | 3,209; 82, with a profiler | **1,137**; 947 | 75,475, with later faults; 0 |
| The first change and the slow start; `InlineSmallCode=1000`, a profiler | 332 | **1,066, 1,082** | 0 |
| The first two changes; a profiler | 6,974 | Refusals | 68,240 |
| All kept changes but the pool's timer | 1,130 | **1,192, 1,284**, 998, **1,070** | 2,728 |
| The same; `InlineSmallCode=1000`, nine compiler threads | 537 | 841, 952, 978, 928 | 0 |
| **All kept changes** | 610 | 845, **1,567**, 860, **1,428**, 944 | 44,775 |
| The same; `InlineSmallCode=1000` | 154 | **1,077, 1,016**, 916, 905, **1,359** | 35,834 |

In the fault of 1,567 ms, the successor was the previous target, which had not quite caught up. The 2,728 refusals came 13 s after a fault, when one venue's only session was down for about a second. Its cause is unknown.

Not built:

| Option | Assessment |
|---|---|
| Hold the backlog until every session is open, and move the cancels of gap-filled orders to its front | It would halve the requests before the longest wait ends, for about 780 ms by calculation. Either half alone gains nothing, and slots in the order of the requests are what the recovery rules rest on. |
| Resend an order although it has been canceled | Its wait would end with the resend, but it could fill. |
| Logons 20 ms apart | Up to 30 ms, at over twice the refused logons |
| A successor that has finished its warm-up | The longer journal must still win the election. |

With 20,000 working orders and two strategy processes, the faults of `FixPeakTest` cost:

| Acceptor; build | Steal, ms/s | Partition | Cut from a venue | Partition | Stall |
|---|---|---|---|---|---|
| Lean; before | 107 | 378 | 521 | 395 | 876 |
| Lean; after | 5,237 | 468 | 530 | 549 | **1,175** |
| QuickFIX/J, as in the test; before | 217 | 793 | 572 | 707 | **1,983** |

So the test remains an expected failure.

With all kept changes and 182 ms/s of steal, one crash cost 90 ms and one freeze 458 ms, so neither is shown to be shorter. The crashed replica rejoined after 11.5 s.

### The unplanned changes of epoch

With FIX venues, `bench` reports how far the epoch number rose. Each replica owns every third number, so the 5 of one main job were not five elections. Three of four runs reproduced it, with the same cause:
the primary froze while the restarted replica still replayed, that replica won the election, and it then handed over to the current standby. That was 0.27 to 1.1 s after the freeze. The main job's own logs were not kept.
