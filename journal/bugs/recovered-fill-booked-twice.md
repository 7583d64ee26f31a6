# A fill that a resync has recovered is booked again when the venue repeats it

Found by independent testing of the recovery of discarded fills, before its release.

**Symptom.** A resync booked 60 from a cancel's CumQty. The venue repeated the lost fill with PossResend, and the position became 120. A bust of that fill was not booked.

**Cause.** The recovered fill has no ExecID, so it left no row that a repetition or a bust could match.

**Fix.** The order's row for the execution ID 0 has the recovered quantity. A fill within it whose CumQty is already booked is a repetition, and gets a row under its ExecID.
A bust of an unknown fill is booked from its own terms while the recovered quantity covers it. A correction [uses CumQty](correction-of-recovered-fill.md).

**Cost.** None measured. **Test.** `ExecutionByOrderTest.fillThatWasRecoveredWithoutItsIdIsNotBookedAgain` and `bustOfFillThatWasRecoveredWithoutItsIdIsBookedOnce`.
