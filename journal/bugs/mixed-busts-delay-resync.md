# A canceled order stayed open if its CumQty omitted only some busts

**Found by:** the simulator's procedure runs, in FIX seeds of the `per-venue` and `per-account` layouts.

**Symptom:** A venue busted two fills of one order, and lowered CumQty for only one of them. After it had confirmed the order's cancel, the order stayed open and reserved, and `session resync` did not end the break within the run's 15 s.

**Cause:** A final report's CumQty had to equal the order's fills with either all busts or none. This one was between the two, so it counted as a contradiction. The delay had a [second cause](disputed-cancel-answer-delays-resync.md).

**Fix:** The engine records each bust or correction that has changed CumQty by exactly its own quantity, and also accepts the resulting CumQty.

Accepting any CumQty between the two sums was rejected, because it would hide an unreported fill.

**Cost:** None measured. It extends `Rule.ORDER_STATE_CHECKS`, so it needs version 4. **Test:** `CancelConfirmationTest`.
