# After a reset, inferred fills gave wrong positions and exceeded limits

**Found by:** independent scripts against real processes and a scripted FIX venue.

| Symptom | What was inferred |
|---|---|
| A position of 100 for 65, which the statement did not repair | OrdStatus Filled meant the order's whole quantity. A bust or a restatement had lowered it. |
| A buy passed `max_gross_notional` after a recovered sell | The limit was the worst price. For a sell it is the lowest notional. |
| The same after a discarded replace; no `CANCELED`; the true statement refused as an overfill | An unanswered replace had not happened, although the cancel's answer had its ID and terms |
| A position of 80 for 40 after a load with a cutoff | The release of a provisional fill had the real fill's time. The provisional fill counted as later than the cutoff, and its release as earlier. |
| A buy of 100 passed a limit of 100 with 40 filled | A reject without CumQty ended a dispute about CumQty |

## Options

| Option | Assessment |
|---|---|
| Book nothing, and reserve every such order until a statement | It would delete `MissedFills` and `ProvisionalFills`. But CumQty is the venue's own statement, and a strategy would hedge a wrong position until the evening's file. The stored days of release 0.4.0 have provisional fills too, so their release would stay. Not built. |
| Derive the missing fills' price from AvgPx and the booked notional | No row has an order's notional, and venues differ in what a bust does to AvgPx. Not built. |
| Book only a stated CumQty, at the price that the order had reserved, and reverse it exactly | Chosen |

## The rules

- **Quantity.** Only CumQty books. Any other proof of an order's end is followed by a status request, or keeps the reservation.
- **Price.** AvgPx if it covers exactly the recovered quantity and no price can be negative; otherwise the highest price of the reservation. A recovery then never frees notional that the venue has not stated.
  This was the rule for signed symbols, and replaced the one for the others.
- **Time.** A release has the time of the provisional fill's booking, so a cutoff includes both or neither. A session's bust of such a fill keeps its own time, and the bust that follows the real fill then has the booking's.
- **Settlement.** `--as-of` first busted the quantity that the rows had left, so an incomplete file busted real fills, with only an alarm. CumQty is the venue's own word, and more often right than a file is complete. The command is now refused unless it has `--bust-recovered-fills`.

The last two need `ProvisionalOrderTable`: no event has the booking's time, and the index cannot list the orders. It does not evict a retained day. When it is full, an order's CumQty stays unexplained, which keeps its reservation.

The import's check for an overfill now admits the recovered quantity, and the quantity of a replace whose answer was lost.

**A further hole,** found by reading: a detached order whose final CumQty exceeded its fills was released unless the session had been reset.

## What remains

- If an order had ended before its cancel, its unanswered replace is rejected before the status shows that the venue applied it. Positions and limits are right, but the fills can exceed the quantity that the strategy knows.
- A detached order's unanswered replace has no event. If its fills stay unknown and exceed the former quantity, the statement must name that replace's ClOrdID.
- A provisional fill from release 0.4.0 has no row, so only a statement's rows release it.

**Cost:** none for an order or a report of a session without discarded reports, but one test of a field in the time of each execution. The heap estimate grows by 0.6 MiB, and by 8 bytes for each detached order.

**Tests:** `MissedFillTest`, and `ExecutionSearchTest.importMayFillTheQuantityOfAReplaceWhoseAnswerWasLost` and `importMayReplaceARecoveredQuantityAboveTheOrders`.
