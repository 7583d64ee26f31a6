# A resync left an order working whose replace was in flight

**Found by:** independent testing of the clients and connectors.

**Symptom:** The resync exited with 0, and 200 worked against a limit of 100.

**Cause:** The cancel named only the confirmed ID, although the break had discarded the replace's confirmation.

**Fix:** While a session has a break, a rejected cancel cycles through the order's possible IDs. The order ends only when the venue has
denied each.

**Rejected:** Ending the order and keeping the other IDs as detached orders: `CANCELED` would precede the proof.

**Cost:** Two more cancels for such an order.

**Test:** `OrderVersionTest.resyncTriesTheIdOfAnUnansweredReplace`.
