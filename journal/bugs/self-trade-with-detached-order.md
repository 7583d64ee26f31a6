# Self-trade prevention ignored detached orders

**Found by:** independent testing of the clients and connectors.

**Symptom:** A sell through the spare was acked while the account's higher buy still worked on the detached session.

**Cause:** The detach removed the order from the own books.

**Fix:** Each carried sum keeps its most aggressive price, which the check of either session reads.

**Cost:** That price counts until the whole sum is released.

**Test:** `PoolSelfTradeTest.spareMayNotCrossADetachedOrder`.
