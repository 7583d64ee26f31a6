# A cancel report behind a held fill was a false break

**Found by:** independent testing of the FIX fixes.

**Symptom:** Its CumQty included a fill that still waited for a search of the history.

**Cause:** The check counted only booked fills.

**Fix:** While an execution is held, such a report keeps its order open, and ends it when the fills match.

**Cost:** None.

**Test:** `OrderStateCheckTest.cancelWaitsForItsFillWhileAnExecutionIsHeld`.
