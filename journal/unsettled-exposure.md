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
A venue that puts the status Rejected in every reject proves no end by that cancel, so b stayed reserved all day in a simulated run. A status request now follows such a reject.

A venue that keeps CumQty and answers no status request leaves b reserved until the order ends.

An imported bust has neither quantity, and the session's unread reports may precede it. Only a status answer whose LeavesQty is reserved releases it.

## The invariants

`LedgerInvariants` stops a replica if, at the start of a day, an order has a row, a working quantity or notional differs from the sum of the carried rows, a bust's
reservation has outlasted its order, or the alarm of unsettled exposure contradicts the rows; and if any release exceeds its row's notional. All replicas would stop at the same entry, so
no input may violate one. Two were dropped for that reason. "No working quantity is negative" fails if a venue states a LeavesQty near the range of a long. "Every detached order's session is detached"
fails if a session is removed after fills have used up its carried exposure.

## Why a detach still deletes its orders

The plan was to keep an order's row until its venue ends it, and to delete the 1,500 lines that rebuild detached orders. It was assessed by reading, and not built.

| Part | Lines | With kept rows |
|---|---|---|
| Final events, late replaces, the kill's count and the heap estimate | About 490 | Deleted |
| Cancels and status requests by ClOrdID: `DetachedOrders` and its table | About 560 | Stays. An order that a bust reopens, one that a restore has lost and one that an overtaken fill completes have no row to keep. |
| Carried exposure and its revaluation | About 300 | Stays, for those three and for the reservations above |

Client order IDs restart each day, so a kept row needs its day in the key of the orders, the aliases, the fill adjustments, the venue's OrderIDs and the deferred ends, and in each request and event. The order table's key
is read in 57 statements, most of them on the order path. The alternative, a new ID at the roll that is translated at each boundary, needs about as much code as it deletes. Version 4's sums also cannot be converted into rows exactly.

It pays once reopened and restored orders are rows too, which follows a restore that cancels by mass cancel instead of by replayed ClOrdID. The known issues of detached orders are fixed without it.

The cutoffs and these reservations together added about 1,250 lines to the engine and deleted about 620.
