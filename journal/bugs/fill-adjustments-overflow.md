# After 131,072 busted orders in a day, restored quantity was missed

**Found by:** a review of the FIX fixes.

**Symptom:** A bust with a lower CumQty then looked like a report out of order, and was not compared.

**Cause:** The table of adjustments silently dropped further rows.

**Fix:** The table records that it has dropped one. For the rest of the day, every bust is compared, and the final CumQty of an order with
fills is not.

**Cost:** In that state, a bust that is booked late can be a false break.

**Test:** `OrderStateCheckTest.restoredQuantityIsFoundAfterTheAdjustmentsHaveFilledTheirTable`.
