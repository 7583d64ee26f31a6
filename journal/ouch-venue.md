# The OUCH test venue

## The problem

The FIX adapter had about 40 bugs that its test venue hid, because the two shared their assumptions. So the OUCH venue was written first, from
the specifications, and the adapter's author gets only its [README](../testing/ouch-venue/README.md). It had to use the simulated venue's book and
ledger, run in the seeded simulator, and cost about 1 µs a request.

## What the specification changed

- **OUCH 5.0 of April 2023 has no Mass Cancel,** although the plan listed one. A later revision has it. Its layout came from the Open Markets
  Initiative's generated decoders, so its rules are less certain than the rest.
- **A cancel has no ID:** 9 bytes, all in use. The ledger cannot name a strategy's cancel, so the checker cannot work unchanged. A debug packet
  before each cancel could carry the ID, but each would then cost traffic that exists only for the test. The checker instead requires that an acked
  cancel ends its order, or is rejected once the order has ended.
- **A strategy and a 64-bit ID do fit in ClOrdID.** They need 80 bits. Base 36 gives 14 characters 72 bits, but both letter cases are allowed,
  and base 62 gives 83. So no option is needed for them, and Group ID is free to carry the account.
- **Both sides of a trade share a match number,** and with that switch also their execution ID in the ledger.
  An adapter that identifies an execution by its match number alone loses a fill when two of the firm's orders trade.
- **The size of a partial cancel is ambiguous** about earlier executions. The venue includes them, as a replace does.

## Replays and restarts

A replay must repeat each report's bytes, which include echoed options and the venue's random choices. Only the last option was built.

| Option | Why not, or its cost |
|---|---|
| Encode again from the rows, as the simulated venue does | The rows lack the raw ClOrdID, the options and most reason codes. |
| A file of reports for each account | A crash can separate it from the ledger, which is the FIX venue's known limit. |
| Only a ring in memory | No replay from sequence 1, and no restart |
| **The reports' bytes in the ledger's blocks** | One write for both. The ledger grows by 78 bytes a request, of which the reports are about 52. |

OUCH's own state (UserRefNums, open quantities, pending cancels) is computed only from those reports, so a restart runs the code that live trading
runs. The Order Reference Number contains the order's index in the book, which restores that link without another record.

The Order State of an Accepted is known only after matching, but the Accepted precedes the executions. So the answer waits for the order's first
fill or for the end of matching.

## Time for a request

`VenueBenchmark DIRECTORY BUSY IDLE BATCH` measures the thread's CPU time in the duty cycles, with loopback socket calls and the ledger's write. It has
3,000 skewed symbols, and cancels and replaces random orders among up to 250,000. The figures are rounds 3 to 5 of a million requests each, with G1,
on a shared Xeon whose load average was about 20. Identical runs differed by 30%.

| Busy sessions | Idle sessions | Requests in a read | ns a request |
|---|---|---|---|
| 32 | 0 | 64 | 1,360 to 1,840 |
| 32 | 0 | 8 | 1,680 to 2,100 |
| 32 | 0 | 1 | 4,180 to 5,070 |
| 1 | 0 | 64 | 1,790 to 1,920 |
| 1 | 500 | 64 | 1,340 to 1,420 |

The venue allocates 0.02 to 0.15 bytes a request on average. Idle sessions cost nothing measurable. With one request in a read, the two system calls
dominate. An earlier pair of runs with the parallel collector gave 940 to 980 ns for one session, and 940 to 1,030 ns with 500 idle ones.
Those figures precede the change below, which leaves the aim of 1 µs missed by a third on this machine.

A profile put a fifth of the samples in `ArrayDeque.addLast` and the bucket store, and I guessed at G1's write barrier. Three alternating runs did not
confirm that (32 sessions, 64 requests in a read; the median round of each run, in ns):

| Variant | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| References, and a FIFO of free orders | 1,441 | 1,850 | 1,644 |
| A stack of free orders | 1,441 | 1,809 | 1,476 |
| The same with slot numbers for references (kept) | 1,838 | 1,640 | 1,383 |

The samples were cache misses. The directory had 29% of a later profile, and half of that was the removal of ended orders, which it kept only so that
the ledger could name a late request's order. It now forgets an order at its end, and each read prefetches the targets of up to 64 cancels and replaces.
The two changes were measured only together (8 sessions, 32 requests in a read, load average 21; the median round of each run, in ns):

| Variant | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Before | 1,666 | 1,764 | 1,872 |
| **After** | 1,306 | 1,242 | 1,339 |

## Tests

The property test compares a client's view, built only from report bytes, with the book that the ledger's rows yield, under every switch, repetitions and
crashes. It also requires every kind of report in each seed. Seeds 143 and 156 of the first 200 produced no Cancel Reject, because most partial cancels
asked for more than was open; the generator now draws smaller sizes. No seed, and none of 16,000 coverage-guided fuzz inputs, found a fault in the venue.

## The ledger's trading day

Client order IDs repeat each day, and no OUCH message has a date. The gateway's day need not end with the venue's session.

| Option | Why not, or its cost |
|---|---|
| A command that starts the venue's next day | An operator who forgets it gets false breaks from `reconcile`, and no test could keep a session over a day roll. |
| `day open` tells a local venue | A refused date would already have ended the venue's orders. |
| The venue polls the gateways | It misses a roll between two polls, and then expires the new day's orders. |
| The day in ClOrdID | Under 2 bits are free. |
| **A debug packet before a connection's first order of a day** | One comparison for each order, and a key that is off for a real venue. It is exact for a deposed primary too. |

## Late requests in the ledger

The first ledger recorded a late cancel or replace as an arrival and a rejection, although the venue sends nothing. A replace that consumes no number
can arrive twice, so the venue needed a table of such replaces, which a restart lost, and the checker would have had to wait for rejections that no
gateway can read. These requests are now discarded rows. Every arrival then has an answer on the wire, and `DUPLICATE_ARRIVAL` needs no exception.

## What the gateway's tests found

The adapter's tester read none of its code. Of the first 330 seeds of the `shared` layout, no run without a restore lost, repeated or wrongly
reserved an order. The faults were at the edges:

| Finding | Seen as | Outcome |
|---|---|---|
| A table's unused rows were in every snapshot | A backup of an idle group took over 15 simulated seconds, so few seeds had ever loaded a snapshot | Fixed |
| After a restore, the fills of orders that the backup lacked were not booked | Wrong positions without an alarm | A restore now needs the venue's statement |
| The bust of a fill that this statement had booked found no fill | A break, or a wrong position after the confirmation | Fixed |
| A bust two days after its fill, in one venue session | A break | The gateway now searches eight days |
| The bust of an ended order has the ID that executed, not the last one | `DROPPED_FILL` | Documented; the ledger does the same |

Wrong guesses: three seeds that ended with "not idle" hid an earlier mismatch behind a slow snapshot, so the procedure runs now report the last real one.
The simulator first required one second at a mirroring venue even when every replica was cut off from some venue, which only a relay can serve.

## OUCH beside FIX, and takeovers

Commit 47ad79fd on a 32-core AMD EPYC VM, with `bench --sessions 17`, four venues and the lean FIX acceptor. Each row is **one short run**, so a small
difference proves nothing. Latency is to the venue. Steal is in milliseconds per second, over all cores.

| Protocol | Requests/s | Seconds | p50, µs | p99, µs | Refused | Longest wait, ms | Steal |
|---|---|---|---|---|---|---|---|
| FIX | 200,000 | 10 | 880 | 7,174 | 0 | 20 | 79 |
| OUCH | 200,000 | 10 | 724 | 3,507 | 0 | 25 | 112 |
| FIX | 1,000,000 | 8 | 20,134 | 425,984 | 1,680,639 | 1,097 | 115 |
| OUCH | 1,000,000 | 8 | 7,718 | 326,861 | 532,272 | 1,168 | 14 |
| OUCH, 16 venues and 512 sessions | 1,000,000 | 6 | 29,542 | 601,702 | 1,690,513 | At least 1,425 | Not recorded |

**Neither protocol held 1,000,000 requests/s in these runs,** and each of the three failed the one-second limit. They were not profiled, so they do not
show whether the gateway or the busiest venue, which gets 48% of the requests, was the limit.

With `--rate 200000 --duration 45 --chaos`, no check found a violation and no order was refused:

| `--second-login` | Faults | Rise of the epoch | Longest wait, ms | Discarded repetitions | Steal |
|---|---|---|---|---|---|
| `mirror` | 10 | 11 | 618 (`STALL_THEN_PAUSE`) | 62,770 | 442 |
| `evict` | 9 | 6 | 510 (`SLOW`) | 0 | 108 |
| `refuse` | 9 | 6 | 386 (`PAUSE`) | 0 | 202 |

Two later runs of 30 s had only freezes, partitions, stalls and handovers, and also no violation or refusal. A third, with `refuse`, was ended by its time limit before it reported.

| `--second-login` | Faults | Longest wait, ms | Of the other kinds of fault, ms | Steal |
|---|---|---|---|---|
| `mirror` | 8 | 734 and 603 (`STALL_THEN_PAUSE`) | 257 | 2,134 |
| `evict` | 6 | 640 and 503 (`STALL_THEN_PAUSE`) | 266 | 706 |

That is 42 faults, not the intended 100 takeovers in each mode. No fault of `bench` loses a host for longer than 600 ms, so only the simulator shows a
refusing venue that holds a login until its timeout.

## Not built

Auctions, market and pegged orders, expiry times, real self match prevention, and `report_latency_us`. The first four need support in the book.
