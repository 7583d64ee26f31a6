# A fill of a canceled or detached order is not booked without the Account field

Found by independent testing of the FIX connector, and of its session layer.

**Symptom.** With a constant Account in `order_tags`, or a venue that omits the field, a fill after the order's cancel or after `session detach` reached the strategy but
no position. After `session resync`, an order over the position limit was acked.

**Cause.** The order's row was deleted, and nothing else had its account. The report's Account also took precedence over a live order's, so a venue that truncates names could move a fill to another account.

**Fix.** A deleted FIX order leaves its account, symbol and side in `OrderIdentityTable`, and the [event history](old-execution-booked-twice.md) supplies older ones. The order
decides; the report's own fields are used only if neither has it. A short sale that is reported as a sell is no longer a break.

**Cost.** As for [the cancel's ID](execution-under-gateway-cancel-id.md). **Test.** `ExecutionByOrderTest.fillAfterCancelIsBookedToTheOrdersAccount`, whose version 3 case shows the old result, and `fillOfDetachedOrderIsBooked`.

**A failed first attempt.** The event of a deleted order's fill had the order's last known ID. FIX seed 74 showed that the venue can apply a detached order's replace, so the event now keeps
the ID that the venue names, unless that is a cancel's: `ExecutionByOrderTest.fillOfDetachedOrderKeepsTheIdOfItsPendingReplace`.
