# A FIX counterparty that we did not write

## Problem

The gateway's FIX session layer is only as right as our reading of FIX. A counterparty with the same reading would share its mistakes. The
checker also needs a ledger of every arrival, and the load tests need a book.

## The venue process

QuickFIX/J 2.3.1 runs the session layer, and its application is the simulated venue's `Market` and `Ledger`. Version 3.0.0 was not used,
because the package cache served none of its dictionary modules.

| Question | Choice | Not chosen, and not built |
|---|---|---|
| Threads | One for each session. A batch of one session's requests is matched and written under one lock; decoding and encoding do not. | One trading thread behind a queue would batch ledger writes, but would encode every session's reports alone. |
| Message store | QuickFIX/J's files by default. `bench` uses a ring of 64 MiB for each session, `fix_memory_store`. | Its memory store grows with the run. Its files would write every report to the disk that the journals sync. A store derived from the ledger would survive crashes exactly, but would replace the resend that we want to test. |
| Unknown or finished order | A bitmap of every order ID, so that CxlRejReason 1 is exact | The book forgets finished orders. |

## The simulator

The plan was an imitation of QuickFIX/J's quirks. Its `Session` class turned out to need only a `Responder` and a clock, so the simulator runs the
library itself. The clock and the session registry are static: a thread-local clock serves the first, and closing a session just after
its creation takes it out of the second. Only the socket handler is imitated.

| Found | Where | Outcome |
|---|---|---|
| After a cold start, an acceptance that followed its fill, or belonged to a detached session, was taken as proof of a lost journal. It started a restore. | Engine; seeds 168 and 206 of the first 300 | Fixed |
| A reset at the day's first logon discarded the fills that the venue had stored while the session was down. | Engine; seed 175 | The session now recovers first, and [resets on the same connection](fix-sessions.md#the-daily-reset). |
| A filled order with a lost replace ended with `CANCELED` at the close. | Engine; 1 of 1,500 seeds | Fixed |
| A deposed primary's reset before the day's first order raised a break. | Engine; seed 3030 | Fixed. After an order it is a break by design, in about 1 of 1,000 seeds, so random runs refuse a delayed reset. |
| An order that its spare admitted got a slot on a detached session, which then stayed down all day. | Engine; 5 of 3,000 seeds | Fixed |
| A detached FIX session stays down if its day is reopened. | Engine | First taken as by design; [fixed](fix-sessions.md#detached-sessions) later |
| An order left 0.1 ms after its deadline, from the adapter's buffer behind a full socket. | Adapter; 1 of 1,200 seeds | Open. The buffer holds up to 32 KiB, so the check counts a FIX request as sent at its SendingTime. |

The first 60 seeds had 26 failures, 25 of them false: the checker did not know that the gateway delivers `ACCEPTED` before a fill that preceded it,
or rejects a replace that it skipped. Each allowance needs a row with epoch 0 or the reason `UNANSWERED_REQUEST`, so histories of the simulated protocol are checked as before.

FIX runs need `--venue-protocol fix`: every sweep of a few thousand seeds found something, and drawing the protocol would change every existing seed.
The last sweep passed 2,000 `shared` seeds, 700 `per-account` seeds, and all but [one](fix-sessions.md#failures-of-later-sweeps) of 700 `per-venue` seeds. Without the option, 40 seeds had the same `run_hash` before and after these changes.

| Counterexample | Mutation | Detected by |
|---|---|---|
| A, B | `fix-gap-fill-ends-order` | Seed 560, and scenario B |
| C | A rewind raises no break | Only its scenario, so `tools/mutations` has no patch |
| D | `fix-unanswered-order-kept` | Seed 8 |

Against QuickFIX C++ 1.15.1, `tools/quickfix-check` ran 139,342 requests in 70 s on a busy shared machine. `verify` and `reconcile` found no difference; waits were not checked.

The simulator missed that each GapFill costs QuickFIX/J time in proportion to its sequence number: simulated time counts no CPU
([promise-check.md](promise-check.md#a-fix-sessions-slow-recovery)).

## At 200,000 requests/s

The four acceptors take 8 to 12 cores, about 50 µs for each request, on the gateways' host. The busiest one limited the rate: its sessions' windows of 8,192
requests stayed full, while its four session threads used 39% of a CPU each. In 80 stack samples, 34 were blocked on the matching lock and two held it.

Three alternating runs of 10 s on 32 vCPUs, with six sessions at each venue and a steal of at most 289 ms/s:

| Build | p50 to the venue, ms | p99, ms | Runs within one second |
|---|---|---|---|
| A monitor, and one ledger write for each request | 188; 72; 245 | 2,099; 1,963; 2,022 | 0 |
| **Chosen:** a lock that spins first, and one write for up to 32 queued requests' reports | 9; 7; 4 | 945; 700; 371 | 2 |
| The same, and the gateway sends once per 128 reports instead of after each session's read (ba38175d, reverted) | 15; 9; 10 | 692; 702; 862 | 2 |

The two chosen changes were separated only on a noisy host. The spin took p99 from 1,216 and 1,090 ms to 541 and 513, with less steal. In one pair with
`gateway.spin=off` and a fixed venue heap, the shared write took it from 585 to 102. It is used only with the memory store, because the file store would keep a
sequence number whose row a crash lost. Nagle's algorithm and no dictionary validation then gave 36 ms in one run; both were dropped, to keep the acceptor's behaviour.

**Wrong guesses.** The gateway's venue thread showed a duty of 97%, and its writes grow with the square of the session count, but that was not the limit.
More sessions made the waits longer, since each adds a window. Without reserved CPUs, the venue thread spent 41% of its time in the run queue.

Takeovers at that rate, with `gateway.spin=off` and the third build. Promises 1 to 4 held in all 240 million requests. **Every run broke the one-second limit.**

| Faults | Seconds | Steal, ms/s | Takeovers; epochs | Median and longest wait, ms |
|---|---|---|---|---|
| `--chaos`, with spares | 150 | 467 | 43; 63 | Partition 878, 4,044; freeze 1,213, 3,987; handover 943, 1,778. The two longest overlap a kill of all replicas. |
| 4 to 18 s apart, with the watchdog | 250 | 1,220 | 20; 31 | Crash 672, 2,754; freeze 971, 1,052; partition 513, 813; handover 41, 556 |
| Consecutive, without restarts | 400 | 4,002 | 246; 350 | Partition 792, 2,415; freeze 1,165, 3,271; handover 812, 2,814; 656 orders denied with `SESSION_DOWN` |
| The same | 400 | 2,877 | 247; 351 | Partition 600, 2,614; freeze 897, 2,787; handover 604, 2,661 |

The acceptor has too little spare capacity to clear one fault's backlog before the next. The crash of 2,754 ms followed the start of the load, whose waits reached 3.9 s without a fault; the other four took
80 to 115 ms until every session was open, and their longest waits, 550 to 828 ms, came while the gateway restarted on the same host. A restarted gateway needed up to 34 s to rejoin.

### Spare capacity for takeovers

A profile of the build above showed that the lock was a small part of the cost. The acceptors spent 30 of their 190 CPU seconds on one socket write for each
report, and 32 more in G1. Most of their warm-up ran the gateway's code, which they never use. **A handover's 600 ms were the previous fault's backlog**: 3 s apart,
handovers took 65 to 173 ms on that build. A freeze costs its whole duration, for which the venue holds the logon, up to 50 ms until the next logon attempt, and the recovery.

| Build | Change | Its own effect |
|---|---|---|
| A | A MINA filter joins reports into one write. A session's queue holds 512 parsed messages instead of 10,000. G1 with a young generation of 256 MB. | Socket writes: 30 to 13 CPU seconds |
| B | The serial collector. All 8 s of the warm-up exercise QuickFIX/J, with resends. | Alone at saturation, 0.8 s of pauses against G1's 8.9 s |
| C | Each venue's sessions follow its rate (8, 4, 3 and 2 instead of 6 each), and accounts are balanced by their orders. The proxy reads a FIX link every 2 ms. The engine prefetches for FIX reports. | Not separated. Before, the longest wait was about 1 s in every second. Engine: 2.9 to 2.0 µs for each request. |
| D | A session matches up to 32 requests for each acquisition of the lock, and sends its own reports | Alone, with six sessions: 220,000 to 320,000 requests/s |
| E | Batches of 256 under a monitor, without the spin | Alone: 380,000 to 340,000. Chosen for hosts on which a wakeup takes milliseconds; that gain was not measured. |
| F | The message rings are outside the heap. `bench` turns spinning off by itself. | Removes a pause of 423 ms at the start of the load |

Every run with faults at 200,000 requests/s follows. Builds and simulations used up to 12 of the 32 vCPUs meanwhile. Gateways did not spin, except in run 7, and from run 3
neither did the strategies. Runs 1, 2, 4 and 6 had a profiler. `WAIT` was the only violated check in all 148 million requests.

| Run | Build | Faults; options | Seconds | Steal, ms/s: mean, highest | Takeovers | Longest wait, ms | Notes; waits in ms |
|---|---|---|---|---|---|---|---|
| 1 | Before | 3 handovers, 1 freeze | 20 | 412; 1,440 | 4 | **1,657** | At the start of the load |
| 2 | A | The same | 20 | 2,580; 4,210 | 4 | **2,549** | Before the first fault |
| 3 | B | `--chaos` | 60 | 1,397; 4,690 | 7 | **2,192** | Rejoins of 13 to 17 s |
| 4 | C | `--chaos`; no affinity | 60 | 1,034; 3,930 | 16 | **1,823** | Stalls; otherwise 891 |
| 5 | D | `--chaos`; watchdog, no affinity | 70 | 1,667; 5,710 | 10 | **1,562** | Stalls; otherwise 815. Rejoins of 4 to 9 s. |
| 6 | D | 4 stalls of 880 ms; no affinity | 18 | 1,938; 3,750 | 4 | **1,511** | |
| 7 | D | Freezes, partitions, handovers, isolations, 1 crash | 80 | 639; 3,190 | 46 | 850 | Median handover 271 |
| 8 | D | The same | 50 | 1,219; 2,730 | 40 | 868 | Medians: handover 85, partition 394, freeze 585 |
| 9 | D | Restarts and freezes; watchdog, spares | 100 | 1,045; 4,550 | 9 | **2,849** | A kill of all replicas, which is exempt; **1,188** at the freeze after it; **1,133** during a rejoin of 18 s |
| 10 | E | `--chaos` | 90 | 1,870; 6,480 | 16 | **1,520** | Stalls; **1,083** during a rejoin; **1,035** at a freeze after an isolation |
| 11 | F | As 7, with 5 restarts; no affinity | 90 | 1,107; 3,900 | 37 | **1,121** | A freeze after a partition. Acks waited up to 763. |
| 12 | F | As 7, without the crash | 80 | 2,679; 10,580 | 47 | **1,784** | With about 90 runnable threads and little steal; acks waited up to 1,124. **1,312** at 6,600 ms/s of steal. |

Three alternating pairs of `--duration 3 --set gateway.spin=off`, without faults, and one pair of `--duration 4 --set gateway.warm_up=off`:

| Build | p99 to the venue, ms | Longest wait, ms | Steal, ms/s | Without the warm-up: p99, longest wait, steal |
|---|---|---|---|---|
| Before | 1,725; 2,897; 1,185 | 1,797; 3,183; 1,244 | 2,370; 387; 2,063 | 3,401; 3,891; 2,218 |
| F | 19; 268; 17 | 78; 365; 43 | 687; 1,333; 157 | 1,992; 2,726; 7,448 |

**`STALL_THEN_PAUSE` still breaks the limit.** Its proxy holds 60,000 requests and the old connection's close for up to 900 ms, so the watchdog cannot free the logon. The next
logon then needs 280 to 480 ms to resend or cancel them, with the engine thread near 100%. Its profile is flat: no call site has over 4%.

**Tried and not kept:**

- An `EventHandlingStrategy` that runs a session on MINA's I/O thread took 15 instead of 23 µs for each request, because no parsed message crosses cores. It would replace QuickFIX/J's queue, whose behaviour at a disconnect is under test.
- The JVM's default trap limits changed nothing.
- No reserved CPUs: rejoins were mostly shorter, but the longest wait for an ack was 530 to 760 ms, against 230 to 380 in runs 3, 7, 8 and 10.
- The read interval on a proxy that terminates TLS, where a read returns one record. At 4,000 requests/s, waits reached 1,783 and 17,593 ms (steal 1,848 and 204 ms/s). Without it they reached 843, and on the old build 835 (steal 151 and 106).

### The final runs

Commit 0425711c, and for the last run 0c81cc03, ran `bench --venue-protocol fix --rate 200000 --chaos` on an otherwise idle machine. No run was repeated. Of 748 faults, 502 caused a takeover.
`WAIT` was the only violated check in 158 million requests.

| Seed | Faults | Seconds | Steal, ms/s: mean; highest | Takeovers | Over one second | Median and longest wait, ms, with faults of standbys |
|---|---|---|---|---|---|---|
| 501 | Without restarts | 370 | 1,744; 6,350 | 281 | **2** | Freeze 522, 841; partition 343, **1,765**; handover 71, **2,051**; cut from a venue 358, 899; from the strategies 279, 390 |
| 502 | Crashes, SIGTERM, wiped and old disks | 120 | 2,045; 6,270 | 12 | 0 | At most 214 |
| 503 | As 501 | 60 | 534; 1,830 | 47 | **1** | Freeze 445, 875; partition 361, **2,332**; handover 58, 142 |
| 504 | `STALL_THEN_PAUSE` | 25 | 7,791; 10,200 | 12 | **12** | 1,302, **2,087** |
| 505 | As 501 | 215 | 2,659; 11,520 | 150 | **1** | Freeze 492, **1,000.1** for one request; partition 348, 508; handover 82, 417 |

These runs had the proxy's read interval of 2 ms (b8dd9ace, 4ec11f5f), and `bench` turned spinning off by itself (3f3986d2). Both eased the fault test instead of
fixing the gateway, so they are reverted. The takeovers were not measured again, and their waits may now be longer.

In 501, both waits are one episode, in which the shared disk took 50 to 93 ms for a synced write. The new primary then began a handover because its event file
thread was stalled. That timed out, and its election disconnected every session again. The run denied 29,577 orders as too old.

In 503, all 17 sessions had logged on 0.2 s after the fault's detection, and the last opened 2.04 s later. Only 2,795 requests were late, and the logs show no slow write.
Two seconds are two retry intervals: a ResendRequest is repeated only after a whole interval without progress. So a resend probably began, and left the gap open.
QuickFIX/J 2.3.1 can reorder a resend: its `send` holds no lock during the write, and MINA 2.1.4 encodes into one queue for each connection, which any sending thread drains.
The gateway ignores every message after a skipped number. It now repeats its request at once if a resend has made progress and then skips one.
`SequencedSessionTest` has that order of messages. No message log was kept, so it is unconfirmed that this run had it.

On a machine that ran nothing else, three alternating pairs of `--duration 3 --set gateway.spin=off` without faults measured all the changes together:

| Build | p50 to the venue, ms | p99, ms | Steal, ms/s |
|---|---|---|---|
| 8d141e1c | 19; 12; 14 | 1,961; 687; 681 | 817; 30; 120 |
| 0425711c | 3.8; 3.4; 4.3 | 32; 44; 30 | 73; 27; 363 |

## reconcile

The ledger comparison merges by request number and report sequence, in constant memory. A FIX venue's records have neither. So executions
are matched by ExecID, with the venue's record in memory, and [orders by their first ClOrdID](bugs/reconcile-ignores-fix-orders.md).
