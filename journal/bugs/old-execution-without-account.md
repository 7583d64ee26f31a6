# An execution without Account of an old order was not booked

**Found by:** a review of the fix for [fills without Account](late-fill-without-account.md).

**Symptom:** With a constant Account, the fill or bust of an order from before the previous trading day was a venue break, and changed no position.

**Cause:** The order had left the last 131,072 identities, and the event store keeps two days.

**Fix:** A detached order, the usual source of such a fill, keeps its identity until its final event. For the others, `SessionAccountTable` records the account of each strategy's orders on each session and day, in 16,384 rows.
The strategy's current permissions were not used, because they may have changed since.

**Not fixed:** If the strategy traded several accounts there on that day, only a record of each order would tell, and that grows without a bound. The table also has nothing from before version 4, and is not trusted for a restored day.

**A failed attempt:** The row also kept a second account, and three 64-bit masks of symbols and sides: for the first account, the second, and all others. A fill was then booked if one account had only bought and the other only sold.
`EarlierOrderReportTest.fillWithoutAccountOfAnOldOrderIsBookedIfItsStrategyTradedSeveral`, whose accounts buy the same symbol, still failed, as did the test of an order from before version 4.
It was dropped: the masks repeat after 32 symbols, each FIX order would write to the row, and a report with the wrong side would be booked to the wrong account instead of raising a break.
Ranges of client order IDs were not built, because a strategy can alternate between its accounts. Only the archived journal has every order's account, and a scan of a whole day would delay every held execution.

**Cost:** One lookup for each FIX order, not measured. **Test:** `EarlierOrderReportTest.fillWithoutAccountOfAnOrderThatTheHistoryLacksIsBooked`.
