# A correction under version 3 made a later cancel a false break

**Found by:** independent testing of the FIX fixes.

**Symptom:** The cancel's CumQty included the correction, which version 3 had not recorded for the order.

**Cause:** The check assumed that it had seen every correction.

**Fix:** The activation marks the orders that have fills, and their final CumQty is not compared.

**Cost:** The activation visits every order.

**Test:** `OrderStateCheckTest.correctionBeforeTheActivationIsNoContradiction`.
