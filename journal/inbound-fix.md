# FIX from strategies

An order management system speaks FIX, and an outside bridge would be a single point of failure. A FIX session has state that a native
one lacks: two sequence numbers that count administrative messages too, text IDs, and reports that restate their order. Any replica must be
able to continue it, and to resend message N exactly as another replica sent it.

## Options

| Option | For | Against |
|---|---|---|
| 1. The session in the state machine, with its own stored stream | State is in snapshots; no replay | ClOrdID texts and the totals of ended orders become engine tables and a second event tree. A hook on every published event, on the thread that limits the group. |
| 2. MsgSeqNum is the strategy's event sequence | No new stream | An event has no symbol, side or CumQty, and one event can need several messages, or none. A reset needs an offset. |
| 3. A bridge with its own replicated store | Independent | A second consensus, and no atomic step between its store and the journal |
| **4. A client of the group in each gateway, whose session is a function of the strategy's events** | The engine gains one entry type, which it does not interpret. Every replica can hold the connection. | Each replica keeps the day's messages, and replays the day after a restart. One more hop. |

Option 4 was built; the others were judged on paper. `SessionState` folds the events. Anything else that needs a number, such as a
Heartbeat, is first committed as a `NOTE` event. A deposed or frozen replica can therefore send only what every other would.

## Decisions

- **The inbound number is committed with the request's note, not in one entry with the request.** One entry would have needed a second copy of the
  request path: the retry filter, the backlog, expiry in the sequencer, and the engine's two waiting queues. A note instead passes the backlog, so it
  precedes its request. If the connection ends between the two, the next Logon's note rejects the request, after a native logon that fences it. In the
  simulator's first four seeds, with bursts just before each fault, that happened to 18 requests, all in one seed.
- **Native IDs are consecutive, not hashes of the text.** Random IDs double the event files, and a collision needs a rule. An index finds a ClOrdID by a
  seeded hash and compares the text, so a collision is only a longer chain.
- **Every replica listens, and its client follows the primary.** QuickFIX/J returns to its first address after any TCP connection, so a replica that cannot
  serve closes its port, and the watchdog also kills a frozen standby. An earlier prototype listened only on the primary, and took 2 to 4 s after a crash.
- **Messages are stored as varints in native memory.** Rendered bodies would take about four times as much. A mapped file has no limit, but its writeback would share the
  journal's disk, and a full disk is a SIGBUS.
- **An unauthenticated Logon gets no Logout.** A client that expects that number consumes it, and the gateway's next message is then too low.
- **A Logon that the observed state refuses gets a manual native logon.** Its Logout needs a note, and so an instance. An ordinary one restarted the grace period of
  cancel-on-disconnect, so a client that retried each second kept its orders working. If that state was stale, the connection closes; a refusal that it missed restarts the period once.
- **ResetSeqNumFlag after the first order is refused by default.** `ResetOnLogon=Y` is a common setting, and it silently drops the fills of each outage.
- **The first Logon of a day may have a number up to 100.** Failed attempts raise it. Without a bound, a client with yesterday's numbers would be refused by its own engine at
  first, but each attempt raises the gateway's number until the two agree.
- **The drop copy is a session whose notes are other strategies' executions.** Their streams have no common order, so the connection's replica chooses one and commits
  it. It sends TradeCaptureReports: an ExecutionReport needs CumQty, and so every working order of every strategy a second time in the gateway's memory.
- **A restore loses the notes that map ClOrdIDs to native IDs,** so the engine's fence of lost IDs does not cover a FIX resend. On a restored day, a resent order or replace
  with an unknown ClOrdID is therefore refused. Order entry waits for `confirm-restore`: an earlier session took the lost orders' native IDs, and got their fills under
  its own orders. That refusal has no Logout, whose note would take two IDs too.
- **Tags are checked against the specification's dictionary.** The first version ignored every tag that it did not read, and so failed the session test cases for
  undefined tags, the header's order and repeating groups. Leniency suits a client that sends a later version's tags, so `ignore_undefined_tags` keeps it.
  Standard tags that the port does not read stay optional: refusing a cancel for a missing TransactTime protects nobody.
- **An exception restarts only its session.** The fold is deterministic, so a bug in it would otherwise stop all replicas at one event.

## Identifying an execution

An ExecID first began with the second of its order's arrival. That is gone after `day open` and after a restore, so a later bust named no fill. The ID must be a function
of what the gateway still knows then.

| ExecID | Why not |
|---|---|
| Day, execution ID, and a hash of account, symbol and side | Two venues with short numeric IDs collide, and a client drops the second fill. |
| Day, execution ID, and the ID in the event | A fill has the order's ID of that moment, and a FIX venue's bust the last one. |
| A replace's native ID contains its order's | IDs must increase, so every ID would need 62 bits. |
| The order's day and first ID in each stored event | A tenth word in every event record, for a rare case |
| **Day, the order's first ID, and the execution ID, with a note from the engine** | Chosen |

The engine knows the order's day and first ID when it books the execution. It publishes them as a `NOTE` just before the event, only for an earlier or a restored day, and only to a strategy
that has ever sent a note. No stored format changed.

After a restore, the engine cannot link a FIX venue's fill of a lost replace to its order either, so the port does it by the venue and its OrderID. The venue is part of the key because
a wrong link would report a fill under another order. A lost order gets a row without a ClOrdID. Its account, symbol and side come from the event, so the port asks for named executions
always: asking only after a restore would let two replicas fold different events. The reset that follows a restore carries over the reports since the last note.

A drop copy's TradeReportID was the event's sequence, which a restore changes. It now names the execution. A repetition has PossResend and keeps 570=N, because the gateway cannot know
whether it was reported, and a consumer that discarded 570=Y would lose the executions of the outage.

## A full session

The first version had two faults at its limit. Each rejection was stored like an order, so a client that kept sending used up the reserve of a quarter, in about 4 s at 50,000 requests/s.
It was then logged out for the day, with its orders working and their fills undelivered. And the sessions' direct buffers shared the JVM's 2 GiB with the gateway's other stages, although seven sessions with default settings could exceed it, on every replica at once.

- Past an eighth more, a refusal is a BusinessMessageReject that lives in the four bytes of its slot in the message index. That is why it lacks the ClOrdID.
- The reserve is now as large as the limit, because every stored order may still need its cancel.
- The memory is outside the JVM's limit, and the limits are scaled to the host's memory at the start. That made a default of 2 GiB safe, 8 times the earlier one.
- The indexes were sized by the limit, 16 MiB for that default. They now grow by linear hashing.

A day at 50,000 requests/s would still need 470 GB. Spilling to a file was not built: the check of each new ClOrdID walks rows of any age, so it would need a filter in memory and reads off the thread.
The replay of a full session after a restart was not measured.

## Faults, with QuickFIX C++

`tools/quickfix-client-check`, one run: 450 orders/s, `ReconnectInterval=1`, and every process on three CPUs of a busy host, without the warm-up. All 58,412 orders
had their reports once, in order.

| Fault | Longest wait for a report | Of which until the client's next Logon |
|---|---|---|
| Handover, six times | 23 to 194 ms | No disconnect |
| SIGKILL, SIGSTOP of the primary, with the connection at a standby | 53, 254 ms | No disconnect |
| SIGKILL, SIGSTOP of the connection's replica, as the primary | 1,524, 1,508 ms | 1,422, 1,398 ms |
| The same, as a standby | 764, 1,262 ms | 652, 1,234 ms |

The other replicas' ports stay open, so the time until the Logon is the client's reconnect timer, after the watchdog's 150 ms for a freeze. A port that is open only on
the primary was not built for comparison: it would turn the first two rows into disconnects too.

A later run with 61,749 orders passed too, with at most 1,166 ms, of which 1,067 ms preceded the Logon.

QuickFIX/J was measured with `bench --strategy-protocol fix --rate 300 --strategies 2 --faults`, on three saturated CPUs. Promises 1 to 4 held. Two handovers cost 104 and 131 ms, and faults of another replica 71 to 413 ms.
A crash of the connected primary cost 1,816 ms: the takeover ended after 32 ms, and the Logon came after 1.66 s. Its freeze cost 3,155 ms: the takeover ended after 0.5 s, the Logon came after 2.56 s, and the resend took the rest.
Those Logons came a reconnect interval later than the C++ client's, which fits a further attempt at the failed address.

## Speed

`bench --rate 50000 --duration 12 --strategies 12`, on one host of 32 cores, three alternating runs. Every run held its rate and passed every check. The lean initiator is
the commit "Measure the FIX port with a lean initiator". It writes and reads on the sending thread, so it shows the gateway's part. Times are in µs.

| Strategies | To venue, p50 | p99 | To ack, p50 | p99 | Steal, in ticks |
|---|---|---|---|---|---|
| Native | 423, 414, 367 | 803, 762, 743 | 448, 443, 386 | 870, 786, 767 | 191, 31, 12 |
| Lean FIX | 1,576, 882, 712 | 9,818, 2,994, 2,152 | 3,306, 1,409, 1,071 | 15,629, 5,808, 3,706 | 156, 24, 15 |
| QuickFIX/J | 2,842, 1,291, 1,360 | 23,552, 10,669, 19,533 | 6,458, 2,696, 2,808 | 43,187, 19,469, 35,712 | 1,287, 26, 29 |

That was one thread, which added 345 to 1,153 µs on the way to the venue. The lean initiator is now `--lean-initiator`, and FIX runs have the stage table. Its `ingress` ends when the primary has read
the request, so it isolates the port from the disk, whose `write_queue` and `sync` vary by more than the port's whole cost. Runs of 6 s, at p50, in µs:

| Client, and the port | Ingress | Egress of the ack | To venue | To ack | p99 to venue | Steal, ms |
|---|---|---|---|---|---|---|
| Native | 21, 24, 20, 17 | 58, 62, 51, 44 | 575, 573, 501, 440 | 603, 610, 529, 464 | 3,305, 2,579, 1,573, 4,377 | 2,250, 1,090, 320, 30 |
| Lean, one thread | 553 | 990 | 1,095 | 2,084 | 8,281 | 320 |
| Lean, four threads | 131 | 308 | 826 | 1,125 | 5,417 | 4,540 |
| **Lean, four threads, observers written every 5 ms** | 87, 68, 114, 75 | 167, 130, 286, 158 | 641, 532, 1,045, 682 | 777, 642, 1,325, 807 | 7,494, 5,164, 7,257, 3,718 | 580, 130, 8,100, 730 |
| The same, six threads | 99 | 235 | 991 | 1,259 | 6,687 | 5,880 |
| QuickFIX/J, four threads | 390, 309 | 867, 681 | 1,186, 960 | 2,129, 1,635 | 350,412, 187,494 | 2,860, 820 |

Every run passed every check. The first QuickFIX/J run achieved only 47,865 requests/s, and the second 49,853; the latter had a p50 of 6.8 ms in its first second.

- **The port adds 60 µs to the ingress,** as a difference of medians, and 108 µs to the ack's egress. End to end, that difference is 125 µs to the venue and 226 µs to the ack, and the alternating pairs differ by
  -41 to 544 µs. So the aim of 100 µs is met by the stage, is not shown end to end, and is missed for the ack. QuickFIX/J adds about 270 µs on the way in, and 610 µs on the way out.
- **Threads gained the most.** A profile, from a run with much steal, has about 9 µs of computation for a request: 3 to decode it, 2 to apply its events, and 4 to encode its reports. The busiest thread
  works for 34 µs on each, so the rest is system calls: up to three writes and three reads. One thread was saturated, and each request waited for a pass over 12 sessions.
- **The other replicas' observers doubled the primary's writes.** With an interval of 5 ms (`EventOptions`), its strategy stage needs one thread instead of two, and each port thread of a standby fell from about 0.2 of a core
  to under 0.15. The latencies of that step are not separable from the steal of its baseline.
- **A wrong step:** the first batched observers counted 256 events as work, so their threads spun on every standby. A backlog now only prevents the next block.
- **Six threads** were not shown to be better, with 26 of the host's 32 CPUs busy.

What remains is the hop: a write and a read in each direction, and the wait for a thread that is 40 to 75% busy. An in-process queue would remove it only while the client's replica is the primary.

A wrong guess: a cycle first read up to 256 requests and wrote one buffer, which holds the reports of about 60. From a cold start at 20,000 requests/s on seven CPUs,
p99 was 0.57 s to the venue and 1.74 s to the ack. A cycle now writes up to eight buffers; that change and the port's warm-up were not measured alone.
