# A replace after two kinds of bust shrank the order

**Found by:** independent testing of the FIX connector.

**Symptom:** One bust lowered CumQty and another did not. A price-only replace then had OrderQty 50 instead of 70, without an alarm.

**Cause:** OrderQty omitted every bust of the order, instead of only those that had lowered CumQty.

**Fix:** The gateway [keeps the difference](order-quantity-after-correction.md) between the venue's CumQty and the order's fills.

**Test:** `ReplaceAfterTwoBustsTest`, which fails without that fix.
