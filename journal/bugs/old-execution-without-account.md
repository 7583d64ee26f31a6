# An execution without Account of an old order was not booked

**Found by:** a review of the fix for [fills without Account](late-fill-without-account.md).

**Symptom:** With a constant Account, the fill or bust of an order from before the previous trading day was a venue break, and changed no position.

**Cause:** The order had left the last 131,072 identities, and the event store keeps two days.

**Fix:** A detached order, the usual source of such a fill, keeps its identity until its final event. For the others, `SessionAccountTable` records the account of each strategy's orders on each session and day, in 16,384 rows.
The strategy's current permissions were not used, because they may have changed since.

**Not fixed:** If the strategy traded several accounts there on that day, only a record of each order would tell, and that grows without a bound. The table also has nothing from before version 4, and is not trusted for a restored day.

**Cost:** One lookup for each FIX order, not measured. **Test:** `EarlierOrderReportTest.fillWithoutAccountOfAnOrderThatTheHistoryLacksIsBooked`.
