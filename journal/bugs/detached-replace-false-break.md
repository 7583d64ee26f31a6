# A detached order with an unanswered replace caused a false break

**Found by:** independent testing of the clients and connectors.

**Symptom:** The order was canceled under one ID, and the refused cancel of the other stopped the session on the next day.

**Cause:** The rows of one order were independent.

**Fix:** They have the order ID, and a final status under one ID deletes them all.

**Cost:** 8 bytes for each detached ID.

**Test:** `OrderVersionTest.cancelOfOneVersionReleasesADetachedOrder`.
