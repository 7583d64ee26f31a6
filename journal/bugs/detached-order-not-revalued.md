# A detached order did not follow a rate or band rise

**Found by:** independent testing of durability.

**Symptom:** It counted 9,500 instead of 14,250, so an order over the limit was acked.

**Cause:** The revaluation visited only open orders.

**Fix:** `CarriedRevaluation` raises each carried sum by the ratio of the factors, and a sell to the new band top.

**Cost:** A sum that was valued at a higher, earlier rate is overvalued once. The rows are visited in one step.

**Test:** `DetachedOrderTrackingTest.detachedBuyFollowsTheHighestRate`, `detachedSellFollowsTheBand`.
