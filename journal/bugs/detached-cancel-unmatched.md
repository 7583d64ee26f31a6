# A detached order that had ended caused a false break

**Found by:** the simulator's report variations.

**Symptom:** Several seeds stalled with a break on the next day.

**Cause:** A reject without OrigClOrdID matched no detached order, and "too late" with the status Rejected proved nothing although the last
fill had been reported.

**Fix:** A detached order is also found by its cancel's ID, and its last fill ends it.

**Cost:** None.

**Test:** `DetachedOrderTrackingTest.rejectWithOnlyTheCancelsIdReleasesADetachedOrder`, `detachedOrderThatHasFilledNeedsNoCancel`.
