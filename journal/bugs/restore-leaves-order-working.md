# A FIX restore left a pending or reopened order working

**Found by.** Independent testing of restores. A lost order was Pending New at the restore, or a bust had restored a filled order's LeavesQty while the group was down.
The order was neither canceled nor reserved, and the position reached 200 at a limit of 100.

**Cause.** The replay followed a lost order only from its acceptance or first fill, and forgot it at its final report.

**Fix.** A Pending New starts the order too, so a resent one is journaled with the terms of a resent acceptance. A bust or correction with working quantity starts it again,
also between the replay and `confirm-restore`. The restore then cancels it like any lost order.

**Cost.** The restore also waits for a venue that refuses to cancel an order while it is pending. The entry of a resent Pending New is longer from version 4.

**Still open.** A bust under an earlier ClOrdID of a replaced order cancels only that ID, because the replay keeps no IDs after the order's last fill. No code was tried.
`LostFixOrderTest.replacedOrderThatABustReopensUnderItsFirstIdIsCanceled` is expected to fail.

**Test.** `LostFixOrderTest.pendingNewOrderIsCanceledBeforeTheRestoreEnds`, `orderThatABustOrCorrectionReopensIsCanceled` and `orderThatABustReopensBetweenTheReplayAndTheConfirmationIsCanceled`.
