# A bust from before version 4 raised a later replace

**Found by:** independent testing of the upgrade.

**Symptom:** At version 3, a venue busted 30 of an order for 100 and lowered CumQty. After the activation, a price-only replace had OrderQty 100 instead of 70, and the position reached 130 at a limit of 100.

**Cause:** Version 3 records no busts for an order, so its [offset](unproven-order-quantity.md) counted as 0.

**Fix:** The offset of an order with fills from before the activation starts unknown, so its first replace waits for an OrderStatusRequest. The row is added at that replace, so the activation fills no table.

**Regression:** Independent testing repriced 400 such orders. Their requests took one round trip each, so 272 replaces missed their deadline, and a takeover meanwhile ended all status requests for the day.
The queued replaces now share one round trip, and a takeover does not count against the venue: `StatusRequestTest`.

**Cost:** One status request for each such order that is replaced. At a venue that answers no status request, those replaces are rejected.

**Test:** `ReplaceAfterBustTest.replaceAwaitsTheStatusOfAnOrderWithFillsFromVersion3`.
