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
- **Messages are stored as varints in direct memory.** Rendered bodies would take about four times as much. A mapped file has no limit, but its writeback would share the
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
- **An exception restarts only its session.** The fold is deterministic, so a bug in it would otherwise stop all replicas at one event.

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

## Speed

`bench --rate 50000 --duration 12 --strategies 12`, on one host of 32 cores, three alternating runs. Every run held its rate and passed every check. The lean initiator is
the commit "Measure the FIX port with a lean initiator". It writes and reads on the sending thread, so it shows the gateway's part. Times are in µs.

| Strategies | To venue, p50 | p99 | To ack, p50 | p99 | Steal, in ticks |
|---|---|---|---|---|---|
| Native | 423, 414, 367 | 803, 762, 743 | 448, 443, 386 | 870, 786, 767 | 191, 31, 12 |
| Lean FIX | 1,576, 882, 712 | 9,818, 2,994, 2,152 | 3,306, 1,409, 1,071 | 15,629, 5,808, 3,706 | 156, 24, 15 |
| QuickFIX/J | 2,842, 1,291, 1,360 | 23,552, 10,669, 19,533 | 6,458, 2,696, 2,808 | 43,187, 19,469, 35,712 | 1,287, 26, 29 |

**The aim of 100 µs over the native protocol is missed:** the port adds 345 to 1,153 µs to the venue, and about twice that to the ack. Its one thread had work in
every duty cycle. It was not profiled. The likely cause is that a cycle visits all 12 sessions with up to four system calls each, two of them for the loopback hop to its own
gateway, and that a request and its ack each wait for a cycle. Next: a profile, then sessions spread over several threads, then an in-process queue for that hop.
The other replicas' port threads used 51 to 88% of a core to follow the events, because each write wakes them.

A wrong guess: a cycle first read up to 256 requests and wrote one buffer, which holds the reports of about 60. From a cold start at 20,000 requests/s on seven CPUs,
p99 was 0.57 s to the venue and 1.74 s to the ack. A cycle now writes up to eight buffers; that change and the port's warm-up were not measured alone.
