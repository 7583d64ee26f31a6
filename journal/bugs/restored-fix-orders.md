# A FIX restore left the orders that its backup lacked working

**Found** in the list of open faults. After the confirmation, such orders worked outside every limit and kill, until the operator canceled them at the venue.

**Cause.** FIX has no cancel of a whole session, and the restore's resync canceled only the orders in its own table.

**Fix**, with version 4's report entries. `RestoredOrders` follows each unknown order through the replay, from its acceptance or first fill through its replaces
to its end. Those that remain are canceled like a detached session's, and the restore waits for the answers.

**Cost.** A resent acceptance is journaled with its order's account, symbol and side, which makes that entry longer.

**Not covered.** An order that was accepted before the venue's last sequence reset, or whose reports lack OrdStatus, LeavesQty, Side or Symbol.

**Test.** `LostFixOrderTest`.
