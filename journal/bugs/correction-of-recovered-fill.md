# A correction of a recovered fill was not booked

**Found by:** a review of the fix for [recovered fills](recovered-fill-booked-twice.md).

**Symptom:** After a resync had booked 60 from an order's CumQty, a correction of the discarded fill was a venue break, and the position stayed 60.

**Cause:** A correction states only the new terms, and the recovered fill has no ExecID under which the old ones could be found.

**Fix:** The old quantity is the new one minus the change of CumQty. If the recovered quantity covers it, that part is busted at the price at which it was booked, and the new terms are booked.

Independent testing found that a second correction on the next day booked a wrong quantity, because the order's net change ended with its day. The recovered fills' row now keeps it:
`EarlierOrderReportTest.secondCorrectionOfThePreviousDaysRecoveredFillsHasItsQuantity`.

**Cost:** At a venue whose corrections leave CumQty unchanged, only the price changes, so each such correction raises `RECONCILIATION_NEEDED`. One without CumQty, a required field, stays a break.

**Test:** `ExecutionByOrderTest.correctionOfFillThatWasRecoveredWithoutItsIdIsBookedOnce`.
