# An order works on after the removal of its excused session

**Found by.** Independent testing of restores. A FIX venue was unreachable during a restore into the next day, and its session was removed. The venue returned with the backup's order,
which got no cancel. The working quantity reached 200 at a limit of 100.

**Cause.** `SessionResets.abandonOrders` [releases the reservation](restore-expires-working-order.md), and also deletes the row for the order's cancel.

**Still open.** `AbsentSessionRestoreTest.orderOfARemovedExcusedSessionIsCanceledWhenItsVenueReturns` is expected to fail.
