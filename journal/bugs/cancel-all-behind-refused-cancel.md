# An order survived a cancel-all or cancel-on-disconnect

**Found by:** independent testing of the FIX connector, of its session layer and of the clients.

**Symptom:** If the venue refused the strategy's own pending cancel, the order still worked 10 s later, with no alarm.

**Cause:** A bulk cancel skips an order with a pending cancel, and only an active kill was checked at the refusal.

**Fix:** A strategy's cancel records the number of the next bulk cancel, which the refusal compares with the latest. Every other cause, a
kill included, stores its reason in the order, so `resume` no longer loses it.

**Rejected:** Storing the reason during the bulk cancel: its index is not replicated, so replicas visit different orders with pending
cancels.

**Cost:** One write to the order's extension for each cancel at a FIX venue; not measured.

**Test:** `PersistentCancelTest.cancelAllCoversAnOrderWhoseEarlierCancelIsRefused`,
`cancelOnDisconnectCoversAnOrderWhoseEarlierCancelIsRefused`, `killOutlastsItsResume`.
