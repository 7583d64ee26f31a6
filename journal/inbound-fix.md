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
- **Messages are stored as varints in direct memory.** Rendered bodies take four times as much. A mapped file has no limit, but its writeback would share the
  journal's disk, and a full disk is a SIGBUS.
- **An unauthenticated Logon gets no Logout.** A client that expects that number consumes it, and the gateway's next message is then too low.
- **ResetSeqNumFlag after the first order is refused by default.** `ResetOnLogon=Y` is a common setting, and it silently drops the fills of each outage.
- **The first Logon of a day may have a number up to 100.** Failed attempts raise it. Without a bound, a client with yesterday's numbers would be refused by its own engine at
  first, but each attempt raises the gateway's number until the two agree.
- **The drop copy is a session whose notes are other strategies' executions.** Their streams have no common order, so the connection's replica chooses one and commits
  it. It sends TradeCaptureReports: an ExecutionReport needs CumQty, and so every working order of every strategy a second time in the gateway's memory.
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
