# A bust that overtook a fill made later replaces too small

**Found by:** independent testing of the fix for [OrderQty after a bust](order-quantity-after-correction.md), which caused it.

**Symptom:** At a venue whose CumQty keeps busted fills, a price-only replace of 100 had OrderQty 70, even after further fills.

**Cause:** The booked fills did not explain the bust's CumQty, so the gateway assumed the lower OrderQty, and no later report could raise it.

**Fix:** Unless that CumQty is below the previous one, the order's next replace waits for an OrderStatusRequest. A later fill cannot decide it:
a venue that lowers CumQty sends the same values if the bust has overtaken that fill too, and the higher OrderQty would then exceed the reservation.

**Superseded:** That fix still guessed without an answer. [A later rule](unproven-order-quantity.md) rejects the replace instead.

**Cost:** That replace, and the requests behind it, wait one round trip.

**Test:** `CrossedBustTest.statusDecidesOrderQuantityAfterAnOvertakingBust`.
