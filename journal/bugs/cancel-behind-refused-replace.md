# A cancel behind a refused replace released a live order

**Found by:** independent testing of the FIX connector.

**Symptom:** An order, its replace and its cancel were sent at once. The venue refused the replace of the order that it had yet to accept, and called the cancel's OrigClOrdID unknown.
The order got `CANCELED`, then filled, and the position reached 200 at a limit of 100.

**Cause:** An unknown ID ended an unreported order, even if the cancel had named a replace instead of the order.

**Fix:** After a replace, only the reject of a cancel that names the order's own ID shows its absence; the gateway repeats the cancel with that ID.
A replace's reject with OrdStatus Pending New counts as a report of the order.

**Cost:** One more round trip to end such an order if the venue really lacks it.

**Test:** `CancelBehindReplaceTest`.
