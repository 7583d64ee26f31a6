# Exposure that no source has settled

## Problem

Four paths released a reservation although no venue had said what became of it. Each could let an order exceed a limit.

| Path | What released it |
|---|---|
| An order ended after a gap, and no answer had a CumQty | `clear-breaks`, which an operator runs for any alarm, and every morning at a venue that resets daily |
| A resync ended an order whose CumQty or OrdStatus showed unreported fills | The resync itself, with an alarm |
| A venue refused the cancel and the status request of an earlier day's order | The next resync |
| A bust restored its quantity to a working order, and overtook a fill | Nothing was reserved |

## Unknown fills

The first three now keep the reservation, by venue, with the time of the order's end. Only `executions import --as-of` releases it, after it has booked every row. The time is needed
because a statement from before the order's end cannot have its last fills. An imported fill does not lower the reservation by itself: the rows are sums, which do not say whose order
that fill is of. Both then count until the same command settles, which errs on the safe side.

**A discarded bust reserves nothing.** A reset between two connections can hide a bust of any fill of the retained days, and most venues reset daily. The worst case is every buy or every sell of the previous day, which
for a firm that turns its position over many times exceeds every limit. It would stop each morning until a statement arrives that many venues send only in the evening. The venue has
discarded its own record there, so the alarm remains, and `reconcile --write-missing` makes the repair two commands.

## After a bust

Venues differ in whether a bust lowers CumQty, and in whether it restores LeavesQty. With a quantity Q, a bust of b and the sum S of CumQty and LeavesQty, which no fill changes:

| S | The venue | Reserved in addition |
|---|---|---|
| Q - b | Lowers CumQty, and restores nothing | Nothing |
| Q + b | Keeps CumQty, and restores | As before: a contradiction, whose LeavesQty is reserved |
| Q | Keeps CumQty and restores nothing; or does the opposite, and has overtaken fills | b, unless those fills would exceed the open quantity |
| Unknown | | b |

| Where to reserve it | Assessment |
|---|---|
| In the order's row | The admission of a replace, the check of LeavesQty, the import and the end of a filled order all read that reservation, and each would have to subtract it. |
| In a row of the carried exposure | Chosen. Nothing else changes, and a revaluation already covers those rows. The deletion of an order tests whether that table is empty. |

The status request waits 100 ms, since an immediate answer could overtake the same fill. **A wrong first plan** released the quantity when the order ended. If the overtaken fill is the one that
completes the order, the venue then works b with no order at the gateway. Such an order is now canceled like a reopened one.

A venue that keeps CumQty and answers no status request leaves b reserved until the order ends.
