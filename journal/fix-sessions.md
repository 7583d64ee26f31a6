# The FIX session layer in the state machine

## Problem

A simulated venue fences: a logon with a higher epoch stops every earlier connection, and its reply proves the later requests unsent. A FIX
venue only consumes each MsgSeqNum once and in order, whichever socket carries it. Four behaviours of QuickFIX/J rule out the simpler designs:

| | Behaviour | Design that it breaks |
|---|---|---|
| A | A Logon whose number is too high is accepted, so a deposed primary's delayed Logon can deliver an order that its successor gap-filled. | Ending an order at its gap fill |
| B | A timed-out socket is still read after the next Logon. | Taking a ResendRequest as proof that an order is unsent |
| C | A delayed Logon with ResetSeqNumFlag rewinds the venue, and a resend then executes an order twice. | Answering every ResendRequest |
| D | A session Reject consumes the order's number, and is gap-filled on replay. | Waiting for an answer to every request |

## Design

A *slot* is an outbound MsgSeqNum with its content. The state machine assigns slots, so every primary writes the same message under a number.
The adapter journals connects, disconnects, a timer and each inbound message, and writes only the slots of applied entries.

- An order or replace gets one slot, in the entry that admits it if the session is open, or [before a cancel](bugs/fix-cancel-waits-for-recovery.md) in a long recovery. Without a slot it can end locally.
- With a slot, only a venue message ends it. After a gap fill (A, B), or a timeout after the venue has confirmed the slot (D), the gateway cancels
  the order under a later slot. "Unknown order" without an earlier report then proves it unsent.
- A report, or the Heartbeat that answers a TestRequest, confirms the slots up to its own. A ResendRequest for a confirmed slot is a break (C).
- At most 8,192 slots are unconfirmed. That bounds a resend, and the orders that a kill cannot end locally.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Slots | A table of their own | Slot = request number + offset needs no table. But an order admitted during an outage would have a slot, so it could neither end locally nor move to a spare. |
| Inbound messages | One entry each: 46 bytes, 40 more for an execution, plus the venue's IDs and text | Report runs take about 6 bytes an answer, but cannot hold those texts or PossDupFlag. The reports are still booked by the simulated venues' handlers. |
| Which sessions are FIX | The first control entry makes a session sequenced, for life | A topology field would repeat what the primary's configuration has to say anyway. |
| The gap-fill decision | The adapter's, from replicated state and its clock; it journals the result | Deciding in an entry adds a round trip, and proves nothing more (A). |
| OrigClOrdID | The latest replace that was sent. A cancel that named a rejected replace gets another slot. | Holding a request until the previous replace is answered would stall the session's whole queue. |
| A gap-filled replace | Cancels its order | Rejecting only the replace would release exposure that a deposed primary can still use. |
| Repeated executions | The group's last 131,072 IDs, about 10 MiB | A whole day's IDs are unbounded. |
| A scheduled reset | Accepted when the venue's numbers show it, between trading days | Restarting at `day open` would replay, and book again, the previous day of a venue that has not reset yet. |
| The venue's IDs and text | In the journal, the audit trail and the events | See [venue-details.md](venue-details.md). |

## Spare sessions

A frozen primary holds its logons until the venue's heartbeat timeout. A spare must therefore be logged *out* while it is not needed, or the frozen
primary holds it too. The waiting orders move between the two queues; admission still uses the routed session.

`bench --venue-protocol fix --rate 2000`, on a shared and overloaded machine, one run each. The figures cover the 4.7 s from just before each of two
5 s freezes of the primary. "Never arrived" includes about 110 ordinary denials.

| | New orders that arrived | Of those, after over 1 s | Slowest of the others | Never arrived |
|---|---|---|---|---|
| Without a spare | 1,429 and 1,683 | 218 and 125 | | 3,308 and 3,007 |
| With a spare | 4,510 and 4,563 | 0 | 466 and 237 ms | 231 and 123 |

Cancels of earlier orders, and the orders that the frozen primary had numbered, still waited 3.5 s.

## What went wrong

- `SequencedPropertyTest` found a livelock in 4 of its first 30 seeds. A filled order stayed open for a lost replace, and its cancel was rejected as
  too late after every timeout. Such a reject now ends the earlier replaces. 3,000 seeds then showed no disagreement.
- A resend first gap-filled the replaces of an order that had a cancel pending. That is safe, but each became `UNANSWERED_REQUEST` for no gain.
- After a cold start, any acceptance without an unanswered order counted as lost history. Some venues send it after the first fill.
- ResetSeqNumFlag first went on the day's first Logon, which discarded the fills that the venue held for a detached session. The session now recovers
  first.
- A restore first continued from the backup's numbers, which the venue has reset since last night's backup. It now replays from 1, and skips the reports
  that the backup has.

## Failures of later sweeps

All five reproduce on commit f38a14e6. After the fixes, 4,000 new seeds of each layout passed; 2,122 of the 12,000 detached a session.
The four FIX mutations are detected within 90 seeds. QuickFIX C++ 1.15.1 also accepts the reset on an open connection.

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| `shared` 7003600555 | A wait of 1,298 ms | During a handover, the old primary gap-filled expired orders, and could no longer journal that. Only a cancel-all ended them; the report timeout would have taken 2 to 4 s. | After a recovery, each unanswered request that would be gap-filled now counts as gap-filled. Canceling every unanswered order would hit the valid ones of a slow venue. |
| `per-venue` 7126 | A spare was refused | `day close` had queued its end-of-day request, which counted as use. | That request no longer counts. |
| `per-account` 7003701668 | An uncaught `SimulatedCrashException` | The simulator's: QuickFIX/J catches the venue's crash in `onLogout`, so the next read of the ledger threw it. | That read stops the venue too. |
| `per-account` 7003701271 | `DROPPED_FILL` | [A detached session](#detached-sessions) | |
| `shared` 8100150 | A false venue break | [The daily reset](#the-daily-reset) | |

### Detached sessions

A detach deletes the session's orders. A FIX session then released their exposure when a later day opened, on the assumption that they had expired. But the
runbook opens that day at once, and the venue does not follow it. In the seed, an order filled after the release had let its account move to another group, so
the fill had no strategy to go to. Such orders were also outside every limit and kill.

| Option | Verdict |
|---|---|
| Let the simulated venue expire the orders, or forbid the move in random runs | Hides a fault that a real venue with longer hours would show |
| OrderMassCancelRequest | Absent from FIX 4.2, and optional in 4.4 |
| **Keep the fields of each order's cancel, and send it when the venue returns** | Chosen. It takes 60 bytes for each ID that an order may have at the venue. |

The exposure is released once the venue has canceled each ID, or called it unknown or too late. A reopened day therefore works too. Any other answer, or none, repeats the cancel.

A venue may refuse yesterday's IDs permanently. On a later day, the first design therefore raised an alarm and released the exposure, which broke promise 3: the order could still fill.
That is now a venue break, and only the venue's answer or `session resync` releases the order. The resync of another break does not count, because its operator may not know of the order.

### The daily reset

Safety rests on the venue consuming each number once, and a reset makes every number valid again. In seed 8100150, QuickFIX/J still read an isolated primary's
socket (B) after the next day's reset. It took yesterday's order 5, which had ended as unsent, for today's message 5. The first guess from the symptom, a harmless
false break, was wrong: in the scenario test that order executes.

Only a number that the venue has requested again can still be in an old socket after it is consumed. So the gateway starts no reset within 3 minutes of a
connection whose slots were requested again; QuickFIX engines reject a message after 2. If the day's first order comes sooner, that day continues the old numbers, which the venue has just accepted.

The reset also discarded any report that the venue made between the gateway's Logout and its next Logon. The reply has number 1 either way, so no number shows a loss.

| Option | Verdict |
|---|---|
| Read until the venue's Logout | Shortens the interval, but leaves the reconnection in it |
| **TestRequest, Heartbeat, then a Logon with ResetSeqNumFlag on the open connection** | Chosen. Every earlier report precedes the reply. A Logout, a Reject or 3 s without a reply falls back to a reset at the next logon. |
| **An alarm at each fallback** | Added later as `RECONCILIATION_NEEDED`. It is daily at a venue that takes the flag only at a logon, and nearly always false, but the loss was otherwise silent. |
| A venue break at each fallback | Would stop such a venue's trading every morning |

A gap before the reply cannot be requested again. It first discarded every later report silently; it is now a venue break, and those reports are booked.

The default, `sequence_reset = "scheduled"`, was first thought not to have this interval. [It has](bugs/fix-reset-discards-reports.md), and raises the alarm too.

### Adding a venue, and the heap

`config apply` asks each replica for the FIX sessions that its file had at its start, and refuses a new one that any replica lacks. The primary alone
cannot decide that: its peers tell it only their versions.

The session layer's tables count as 24 MiB, plus 1.3 MiB for each session. The default capacities with 16 sessions already needed 1,580 of 1,600 MiB, so the default heap is now 1,664 MiB.

## Limits

- A bust without an account and a symbol, or a correction, is a venue break if its fill is older than the last 131,072.
- Once that table has evicted a row, an unknown fill or bust with PossResend is booked, and raises `RECONCILIATION_NEEDED`. An old one that the venue
  repeats without a flag, against the documented requirement, is booked twice.
- While a venue confirms nothing, only the last 16,384 slots keep a session message. Earlier ones become gap fills.
- Where ExecIDs repeat within one session, day, side and symbol, a bust or correction takes the terms of the latest fill with that ID. If the venue
  also repeats the earlier fill under a new MsgSeqNum, it is booked twice. Both break the documented requirement of unique ExecIDs.

## Cost to simulated sessions

Three branches: one for each entry, one for each queued request, and one when an order opens or ends. `EngineBenchmark.applyBatch` took 256 to 357 ns an
entry with them and 365 to 414 without, at a load average of 75 on 32 cores. So the measurement shows only noise, and needs repeating on an idle host.
