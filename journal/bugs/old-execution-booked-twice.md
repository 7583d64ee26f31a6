# Executions older than the last 131,072 are doubled or not booked

Found by a review of the project's history, and reproduced by independent testing of the FIX session layer.

**Symptom.** A fill that the venue repeated after 131,072 later executions was booked and delivered twice. A correction of such a fill was not booked.

**Cause.** `RecentExecutionTable` was the only record that the state machine could consult.

**Fix.** The event store has every execution of the current and the previous trading day, but the state machine must not wait for a disk. So it holds a doubtful execution in
`HeldExecutionTable`. The primary's history stage reads the strategy's events from the order's ack, one page in each task, and journals an `ExecutionLookupEntry`. Every replica
books from that entry, and a new primary repeats an open search. A fill that advances its order's CumQty needs no search.

Rejected without being built: an ExecID index in the event store, which costs every fill a write and changes the stored format; and blocking the session during a search, which delays every other report.

**Remaining.** The store has no day before the previous one. A held fill of a finished order has no reservation during its search.

**Cost.** Up to 2.5 MiB of heap. **Test.** `ExecutionByOrderTest.evictedExecutionsAreDecidedBySearch` and `ExecutionSearchTest`.

**A failed first attempt.** Independent testing of the fix found that a held bust skipped the comparison of LeavesQty with its order, so an order that the bust had restored worked outside
every limit. Without a search, the same happened to a bust whose fill was recent but whose order was not. Such a bust is now held too, and the lookup's entry runs the same checks: `ExecutionByOrderTest.heldBustThatReopensItsOrderIsBreakAndReservesTheOrder`.
