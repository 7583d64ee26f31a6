# The FIX adapter: a socket and a codec

The state machine runs the FIX session layer, so the adapter has four decisions left: the codec, how a standby knows that it reaches the venue, how a
frozen primary's logon is freed, and how a gateway learns a session's protocol. Every figure is from a shared 32-core machine with a load average
of 40 to 120, and a QuickFIX/J 2.3.1 acceptor on loopback.

## Codec

The first codec used Philadelphia's `FIXMessage` and `FIXValue`; [another](fix-codec.md) has replaced it. Reading its source ruled out three other parts:

| Part | Why not | Instead |
|---|---|---|
| `FIXMessageParser` | It skips a garbled message silently, and does not bound BodyLength. | `Framing` |
| `asFloat`, `asInt` | A double, and a silent overflow | `Decimals` |
| `asTimestamp` | It refuses microseconds. | `TimestampParser` |

A fill at a price finer than 0.0001 is rounded, with the exact price in its text. Refusing it would leave the position wrong.

A ClOrdID encodes the day, strategy and client order ID, so no table maps reports to requests. Adding the order's first ID would name a replaced
order's late bust exactly, but needs 32 characters, and many venues allow 20.

**A wrong guess:** a replace's record carries its order's instruction flag, but only a new order's carried the instructions. A replace would have
sent the tags of whichever order last used that ring element. FIX needs them repeated, or the venue drops post-only, so the engine now copies them.

## Cost

CPU time for each request and its reports, at 20,000 requests/s over four sessions, in alternating runs. The gateway's figure is its venue thread, from
`jcmd Thread.print -e` during `bench --venue-protocol fix` with spinning off. The baseline is `tools/fix/QuickFixInitiatorCost.java`.

| | CPU time (µs) | Allocation |
|---|---|---|
| QuickFIX/J initiator, memory store, no dictionary | 49.5, 54.3, 49.2 | 12.4 KB |
| `FixAdapter` | 21.0, 18.2, 10.7 | Under 1 KiB in 200,000 requests |
| `SimulatedAdapter` | 13.2 | The same |

At this rate most of the time is system calls and wakeups. The session layer's share is on the engine thread, which took 14.8, 11.9 and 7.7 µs with FIX, and 11.5 without.
That thread allocated 0.7 to 2 MB in those 200,000 requests, and 3 KB without FIX. That is about what the bounded table of recent executions grows by, but it was not profiled. The third run has the warm-up below.

The highest rate that held every promise was 20,000 requests/s, in one run of three. The other two had waits of 1.5 and 1.8 s. At 100,000 requests/s and a load average of 70,
promises 1 to 4 held and waits reached 3 s, mostly between the engine and the acceptors' ledgers. The machine was saturated in all of them. [Later runs](fix-venue.md#at-200000-requestss) reached 200,000 requests/s.

## Warm-up

The warm-up traded only with simulated venues. At 20,000 requests/s, one of two starts then queued orders for 1.5 s. A loop over the codec would have left the
session layer cold, so `WarmUpFixVenue` is a minimal acceptor, and the private cluster has the real one's protocols. In the slowest 1% of requests, ingress and the apply queue
then took 6 ms instead of 448 ms, in one run each. The wait for the acceptors remained.

## GapFills slow QuickFIX/J

For each GapFill, QuickFIX/J 2.3.1 counts from 1 to the new number ([how it was found](promise-check.md#a-fix-sessions-slow-recovery)). Merging GapFills was not
tried: resent cancels lie between the skipped orders, so runs are short. A Heartbeat with PossDupFlag also consumes exactly one number, at a constant cost. The specification
prescribes a GapFill, so numbers up to `max_gap_fill_number` still get one. One run of each, side by side, with a path broken for 4 s at second 45 of 24,000 requests/s:

| Skipped with | Longest wait | Denied `SESSION_DOWN` |
|---|---|---|
| GapFills | 33.5 s | 13,541 |
| Heartbeats above 10,000 | 4.6 s | 0 |

## Reachability without a logon

| Option | Verdict |
|---|---|
| Standbys log on | A venue permits one logon. |
| Standbys hold a connection open | A port that takes one connection would refuse the primary, and a partition shows nothing. |
| Connect and close, once a second | Chosen. `probe_interval_ms = 0` turns it off. |

A handover starts after 200 ms of a standby reaching more, but probes are a second apart. So a standby needs two successes and loses the venue at one failure, while a
primary needs one success and keeps it for 3 s after its last contact. Only TCP counts, for both. If a refused or unanswered logon counted, a frozen
primary or a frozen venue would pass the role around, and each handover cancels orders at cancel-on-disconnect venues. The cost: a path that accepts connections and
carries nothing causes no handover. `bench`'s proxy is such a path, so its `ISOLATE_FROM_VENUE` keeps a FIX session down for the whole fault.

## The watchdog

Three freezes of 5 s each, at 3,000 requests/s:

| | Until the next primary sends (ms) | Denied `SESSION_DOWN` |
|---|---|---|
| Without | 3,547, 3,500, 3,451 | Thousands |
| `watchdog_timeout_ms = 250` | 482, 446, 465 | 0 |

It is a bash loop on a pipe: no second JVM, and no collector of its own. It is off by default, because a stall then costs a restart, and nothing but systemd makes one.

**It first killed two healthy primaries within a second.** `read -t` returns the timeout status for a byte that arrives just before the timeout, and the
heartbeats had the timeout's period, so the two locked in phase. In isolation, 698 of 792 heartbeats were reported as timeouts, up to 127 in a row. It now
tests the byte instead of the status, and heartbeats have half the period.

## Takeovers

`bench --venue-protocol fix --chaos`, without the watchdog. Promises 1 to 4 held in each run.

| Run | Epoch changes | Longest wait |
|---|---|---|
| 3,000 requests/s for 70 s, with busts, rejects and unsolicited cancels | 49 | 894 ms |
| 10,000 requests/s for 90 s, `--tls` | 28 | 6.6 s, and `SESSION_DOWN` denials |
| 5,000 requests/s for 40 s, `--tls`, after the change below | 29 | 1.9 s after a freeze; 337 ms after any other fault |

In the second run, 25 logons got no answer for 3 s. The acceptor logged such a logon at the moment that the gateway closed its socket: MINA 2.1.4 leaves bytes that arrive
together with the TLS 1.3 Finished message unread. The local acceptor now reads them, and the third run had no such timeout.

## The protocol is in the journal

`config apply` adds a simulated session without a restart. A gateway whose file lacked a new FIX session would have sent that protocol's handshake to a real
venue. The journaled address is therefore `fix://host:port`. Such a gateway connects nowhere, says which table it lacks, and hands over to one that has it.
