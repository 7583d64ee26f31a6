# The OUCH session layer and adapter

## Problem

OUCH has no fence, no order status and no answer to a late cancel or replace. Its only guarantee is that the venue consumes each `UserRefNum` once, in
ascending order, and reports in sequence. The promises had to follow from that, at a lower cost per request than FIX. The adapter was written from the
specifications and the test venue's README, without reading that venue's code.

## Numbers

| Option | Assessment |
|---|---|
| A counter of its own, with a row for each sent request, as FIX's slots were | The rows cost FIX [a quarter of its instructions](implied-requests.md). Not built. |
| The request number less a base for each venue session | Chosen. An answer's number is the address of its request. A cancel leaves a gap, which OUCH permits. |

Executions and cancels name an order only by its current number. So each order has a row of 16 bytes beside its own, with a derived hash index in which
consecutive numbers are consecutive buckets. The order's own row has no spare word. The row also has the venue's open shares, because an import can book a fill before the session reports it.

A replace must name its predecessor before that is answered, or it would wait a round trip. Its content must also be the same on every primary. So the
distance to the predecessor is stored in the request's spare bits. If the predecessor fails, its successors name a number that will never work, and
are rejected. Renumbering them was rejected: the same client order ID would reach the venue twice. A cancel consumes no number, so it is sent again.

## Why a deposed primary is harmless

| Its late message | Effect |
|---|---|
| A new order | It has the number and the content of the successor's, so the venue takes one. If the successor has skipped it, the exposure is still reserved, unless a report has shown that the venue will discard it. |
| A replace | The same. One that the venue has ignored names an order that is dead for good. |
| A cancel | It exists only for an order whose cancel is committed, and its size is 0. The gateway never rejects a cancel of a live order by itself. |
| A login | It waits for its connect entry to commit, which a deposed primary cannot do. Otherwise two primaries would evict each other in turn. |

## Proving an order unsent

| Option | Assessment |
|---|---|
| Journal the omission, as for a venue that fences | Wrong: an earlier primary can still deliver the order. |
| The Account Query's response | The first plan. But a port could answer it before the matching engine has answered the orders that it has read, and the specification does not exclude that. It is also needless, because the highest consumed number has a report of its own. |
| An invalid order for each skipped one | A kill could send thousands of rejections to a real venue. |
| Any answer to a higher number, and one invalid order after a run of skipped ones if no order follows | Chosen. It needs no journal entry. |

The void order must precede the next cancel. Otherwise: the successor skips order 5 and sends its cancel, which is ignored; the deposed primary delivers order 5; and nothing cancels it.
For the same reason, a reset repeats its cancels until a void order behind them is rejected with no acceptance in between.

A skipped report could be an acceptance, so it suspends the proof until the session's reset.

## The end of a replay

A query's response is sequenced, so a replay has those of earlier connections too. Opening at an old one only resends requests that the venue discards. But after a cold start
it would hide lost history, and give new orders used numbers. A server heartbeat marks the end only on a quiet session. So a cold start first logs in with sequence 0, whose reply states the latest report.

The same probe resolves Login Rejected `S`, which means both "another login is held" and "that session has ended". A blank session with the old sequence would need one login fewer, but the
specification leaves open what a server does with a sequence beyond its end. Two rejections after a probe start no further one, since the venue may still hold the probe's own login.

## Broken trades

A Broken Trade has no side, and both sides of a trade can be in one session. The ledger's cache is searched with each side, and the ClOrdID selects the row.
An evicted fill is found in the event history by that ClOrdID, so no table maps the numbers of ended orders. The trading day follows from the last number of each of eight earlier days.
The first version kept one day, and a simulated bust after a date correction and a roll was not booked.

After a restore, the search also finds an imported fill by its match number. A bust that precedes the import is not booked, and the restore then needs a statement from after it.

The bust of an ended order has the executed version's ID. The order's last ID would need a search for each such bust, which delays the position's correction.

## Speed

Before the changes below, one group on a quiet host acked 486,000 of 550,000 offered requests/s, with the engine thread at 98% (FIX: 450,000). The target of 1,000,000 is not met.

`OuchPrefetcher` and `PlainReports` followed. `StateMachineBenchmark` then gave 863 ns a request with 20,000 working orders (FIX: 925), and 1,194 ns with 1,000,000 (FIX: 1,089).
Those are single runs on JDK 17 at a load average of 43, so they show no gain beyond the noise. Measure again on a quiet host.

## Mistakes

- The order rows were reserved by making the last one addressable. Every snapshot then scanned a million empty rows, and three simulated backups timed out.

## Faults of the later seeds and tests

| Found by | Fault | Fix |
|---|---|---|
| Seed 1067 of `per-venue`, on commit 47ad79fd | A bust of an ended order had its last ID instead of the one that executed, because an unanswered request had kept its row. | The venue's end of the order decides, and not the row. |
| Seed 1166 of `per-account`, on that commit | A detached session logged in after `CLOSED`, and the cancels of its reset got `day open` refused. | That refusal is temporary, so the command waits for their round trip. Opening beside them was rejected, since a day's tables assume no request. |
| A promotion with real processes | The venue's cancels of the lost orders, which the restore requires, were a break. | Until the confirmation, a cancel of an unknown order is expected. |
| A real venue that began its next session without a login | A bust in the ended session was lost without an alarm, if no order was open. | `RECONCILIATION_NEEDED`, if that session had an order. No login can fetch an ended session. |
| Seed 37 of `shared` | A bust of a lost day's imported fill was a break after the next roll. The replay had given its number to the backup's day, and the second lookup tried only the current one. | Both stored days are searched. |
| A promotion with real processes | A sell traded with a lost buy of its own strategy, and only the buy was busted. The search by match number found one fill, and reversed the sell. | See [below](#a-bust-with-an-unknown-clordid). |
| Seed 4100131 of `per-venue` | The test venue lowered a replace twice, for prevented shares and at random, and its one answer had only the second quantity. The checker expected an event for each. | The venue omits the second change. The gateway was right. |
| A real venue's statement | `reconcile --executions` refused it, because a ClOrdID has no date. | `--day` supplies the date. A row may still match an earlier day's order that was busted on that day. |
| Seeds 1065 and 4200125 of `shared` | The retry of a lost day's unfilled order reached the venue again. The replay had fenced its ID for the backup's day, and the repeated opening cleared the fence. | With an OUCH session, a repeated opening keeps the fence. It can then cover IDs that only an earlier day has used. |

The first two seeds pass on that commit with their fix, and each fault has a directed test that fails without it.

## A bust with an unknown ClOrdID

After a restore, such a bust is either of a lost order, or of a lost replace of a known one. In the second case its fill is booked under another ID, so the search took the only fill with its match number.
But until the statement is imported, the only fill can be the other side of a self-trade.

| Option | Assessment |
|---|---|
| Always require the ClOrdID | Every later bust of a lost replace would be a break. |
| Record the ClOrdID of each unknown Replaced | Exact, but needs a table that outlives the order. Not built. |
| **Require the ClOrdID while the restore awaits that venue's statement** | Chosen. The statement has the side, and books the bust. The lookup has the flag, and not its result, so an import between the two changes nothing. |

One case still needs an operator: after the confirmation, a bust of a lost replace that traded with its own strategy has two candidates. It is not booked, raises a break, and an import books it (`OuchSelfTradeRestoreTest`).
