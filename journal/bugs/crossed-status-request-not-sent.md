# A status request that crossed a replace was never sent

**Found by:** independent testing of the FIX connector.

**Symptom:** After a bust without CumQty that crossed a replace, the next price-only replace had OrderQty 70 instead of 100.

**Cause:** The replace's confirmation changed the order's ID, so the OrderStatusRequest's slot was gap-filled. The order still counted as requested.

**Fix:** A confirmation that precedes the request's Heartbeat marks the request as stale, and the order's next replace repeats it with the current ID.

**Cost:** That replace waits one round trip.

**Test:** `CrossedBustTest.statusRequestIsRepeatedWithTheIdOfACrossingReplace`.
