# One unanswered request kept `day close` from canceling any order

**Found by:** independent testing of the FIX session layer.

**Symptom:** No cancel was sent in 20 s, and five orders kept working.

**Cause:** A round of cancels started only when no request was unanswered.

**Fix:** Each timer entry cancels every open order that has no cancel. Only the end of the day, or of a resync, waits.

**Cost:** Each timer entry of a closing session scans the venue's open orders.

**Test:** `PersistentCancelTest.dayCloseDoesNotWaitForAnotherOrdersAnswer`.
