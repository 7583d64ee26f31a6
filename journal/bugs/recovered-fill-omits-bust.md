# A recovered fill was too small after a bust

**Found by:** independent testing of the FIX connector.

**Symptom:** After a bust of 30 that lowered CumQty, a reset discarded a fill of 50, and the resync booked 20.

**Cause:** The recovery subtracted the gross fills from CumQty, although the bust's report had shown that CumQty omits it.

**Fix:** For an order that a resync cancels, it subtracts the CumQty that the order's reports imply.
A detached order's outcome records the same, for busts and corrections before and after the detach.

**Cost:** 8 bytes for each detached order.

**Test:** `CumulativeQuantityTest.discardedFillAfterABustIsRecoveredInFull`, and `DetachedQuantityTest.discardedFillAfter*`.
