# A session's throttle

## Keeping every second within it

The sender paced requests evenly, at 97% of the throttle. The test venues have a token bucket of one second's allowance, which hid two faults. The simulator's FIX venue now checks every sliding second.

- Session messages and gap fills were not counted. A halt turned a quarter of a second's requests into gap fills, which left at once.
- Even sending is not even arrival. A path that stalls for 400 ms delivers the whole window of unconfirmed requests at once, and the following second then has up to 125% of the throttle.

| Option | Outcome |
|---|---|
| A lower pace | Needs 75%, all the time. |
| **Count a message from its write until a second after its confirmation** | Chosen. Message k + N is written a second after k is known to have arrived, so no delay can bring them closer. It costs nothing while the round trip is within the pace's 3%. |
| Subtract the shortest round trip seen | Would recover the loss at distant venues. Not built. |

A Heartbeat is confirmed only by the answer to a later message, so at most three quarters of the window count as unconfirmed. The engine numbers a quarter of the throttle plus 32 requests, or fewer if that would not fit.
That alone still exceeded a throttle of 10, because a stalled session keeps adding TestRequests. A written TestRequest guarantees a confirmation, so nothing uncounted is written behind one.

A new primary lacks the confirmation times.

| Option | Outcome |
|---|---|
| Wait a second | Breaks the one-second limit. |
| Let each standby follow the confirmations | One that catches up sees them all as recent, and could not log on for a second. |
| Journal samples of the confirmed number | Exact to 200 ms, for six more columns. Not built. |
| Assume the full, even rate, and take the unconfirmed messages from the journal | It misses a burst that was confirmed in the second before the takeover: a throttle of 60 had 61 messages in 681 ms. |
| Always assume a full window's burst too | Delays every takeover by 0.25 to 0.75 s. |
| **The same, and the adapter journals a backlog of over 3% before the input that confirms it** | Chosen. If that entry is lost, so are the confirmations, and the messages count as unconfirmed. |

A test with a stall of 8 s still failed. The role had moved, and QuickFIX/J read the former primary's socket 2 s after the successor's logon. No sender can bound that, so the manual states it.

## A failover at a low throttle

At a throttle of 10 and 30 offered orders a second, no order reached the venue for 1.1 s after a crash, and for 1.5 s after a handover. The trace had three causes, and each got a change in the adapter.

| Cause | Change |
|---|---|
| The six numbers that the predecessor had not written counted as a burst at the logon. That paused the resend for 0.7 s. | The venue's ResendRequest shows which of them have not arrived. A few that arrived above a gap are then missed, which needs a stall and a failover during a recovery. |
| The whole resend counted from the answer to the TestRequest behind it. That paused the new orders for 0.6 s. | The first copy of a requested number counts from the confirmation of that number. |
| Each skipped number and each TestRequest took a slot of 100 ms. | `GapFillMerger` joins adjacent gap fills, and the probes before a later TestRequest. |

With only the first two, one of four simulated failovers still exceeded a second, and the recovery from a stall of 8 s took over 4 s. The first two were not measured apart.

With real processes at a load average of 45, the longest gap fell to 0.47 to 0.59 s in four crashes, and to 0.8 s in two handovers. The longest wait fell from 2.7 s to between 1.1 and 1.9 s.
A run with amendments and 13 failovers in 28 s still had gaps of up to 4.0 s, which were not analysed.

Merging every resend failed 3 of 150 seeds whose throttles were forced to between 64 and 100. Two were stalls: QuickFIX/J, if it requests a resend in ranges, can omit its next request unless a message has the range's last number.
Keeping that number apart failed 21 seeds: the ranges then overlapped, and a venue ignores a whole gap fill whose first number it has consumed. So only a connection's first resend is merged, and only if it has no end.
An old socket that delivers that first number late still costs the stall timeout of 5 s. A venue with ranges of 2 or 3 numbers still needs over 4 s at a throttle of 10.

The third seed remains, and shows the limit: a request that has queued for 0.8 s also waits for the failover. No order of the messages avoids that on a saturated session.
Fewer TestRequests from the engine were rejected, since it cannot know which ones are still unwritten.

## Sharing it

A session had one queue. A kill of 500,000 orders delayed another strategy's cancels by 3.8 s and ended 1,834 of its orders unsent, on a session without a throttle.

| Option | Outcome |
|---|---|
| Reorder in the venue thread | Impossible: the sequence numbers are already in the replicated state. |
| Pause a kill while the session has a queue | One slow session would stop the cancels at every other venue. |
| **A queue for each strategy, in front of the request numbers** | Chosen. The numbering, resends and withholding keep their first-in first-out queue, which stays short. |

The numbered queue holds 20 ms of the throttle, and each answer releases a request. That alone would limit a venue at 100 ms to a fifth of its throttle, so the journal time releases requests too, at 94% of it.

A request that must end, at its deadline, a halt or its cancel, gets its number out of turn, and the existing rules end it. Before a day's close, a resync and a cold start, all get their numbers. So no rare procedure has a second
queue to know about. A simulated venue sees the request numbers, and a restored journal could give them to other requests, so its sessions have no backlog.

A strategy's own cancels overtake its orders, but those of a cancel-all do not: a later order that crosses a canceled one relies on following its cancel.

Admission estimates the wait as the strategy's own queue times the number of queues, or the whole backlog if that is less. I first accepted that strategies which start later lengthen the wait. With throttles of 64 to 130 a second,
1 of 200 seeds then had a wait of 1,001 ms. So a queue now keeps its turn while its first order is older than `max_throttle_wait_ms`.

The tables raised the heap estimate by 46 MiB at 40 FIX sessions, and the default heap by 64 MiB.

| 7 CPUs of a shared host, QuickFIX/J | The other strategy's longest wait | Its orders that never arrived |
|---|---|---|
| Release 0.4.0 | 2.7 to 5.0 s | 1,834 |
| With the backlog, two runs at load averages of 14 and over 30 | 182 and 191 ms | 0 |
