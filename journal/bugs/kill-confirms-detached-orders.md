# `kill` reported success while a detached session's orders worked

**Found by:** independent testing of the FIX session layer and of the commands.

**Symptom:** It exited with 0 and `unconfirmed_count: 0`, and an order then filled.

**Cause:** The query counted only the order table.

**Fix:** `DetachedOrderQuery` adds each detached ID of a FIX session, and each carried sum of another session.

**Cost:** A simulated venue's orders count once for each account, symbol and side, and for every strategy of that account.

**Test:** `DetachedOrderTrackingTest.killCountsTheDetachedOrdersInItsScope`.
