# An account traded with itself when a spare overtook an IOC order

**Found by:** independent testing of clients' records under faults.

**Symptom:** With self-trade prevention on, a day sell rested through the spare, and the blocked main session then delivered IOC buys.

**Cause:** Only day orders counted, which assumes that the venue receives orders in journal order.

**Fix:** At a venue with a spare, every open order counts.

**Cost:** There, an order that crosses an IOC order in flight is denied even without a fault.

**Test:** `PoolSelfTradeTest`.
