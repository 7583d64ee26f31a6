# A restatement after two kinds of bust released too much

**Found by:** independent testing of the FIX connector.

**Symptom:** Two busts had no CumQty, and only one lowered it. A restatement by 5 then lowered the order by 15, and 110 worked against a limit of 100.

**Cause:** Only a bust's own CumQty recorded that it had lowered CumQty, so the restatement's matched no booked quantity, and was taken for the order's fills.

**Fix:** A report that [proves the offset](unproven-order-quantity.md) with a matching LeavesQty records it for these comparisons too. While the offset is unknown, a restatement keeps its whole LeavesQty reserved.

**Cost:** In that state, a restatement that a fill has overtaken releases too little, or is a contradiction.

**Test:** `CrossedBustTest.restatementUsesTheCumQtyThatAStatusHasProven` and `restatementKeepsItsLeavesQuantityReservedWithoutAStatus`.
