# A fill with its pending cancel's ClOrdID did not reduce its order

**Found by:** independent testing of the FIX connector.

**Symptom:** The position was 100, 100 stayed reserved, and `kill` was never confirmed.

**Cause:** The decoder chose one ID by OrdStatus, without knowing the orders.

**Fix:** The journal has both IDs, and the state machine selects the one that names an order.

**Cost:** None.

**Test:** `OrderStateCheckTest.fillUnderThePendingCancelsIdReducesItsOrder`.
