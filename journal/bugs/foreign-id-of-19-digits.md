# A foreign ClOrdID of 19 digits raised no break

**Found by:** independent testing of the FIX connector.

**Symptom:** It was decoded as an order of 2004, and its fill counted as a previous day's.

**Cause:** Any earlier date was accepted.

**Fix:** A report of a day on which the group never traded is a break.

**Cost:** A bust from an earlier installation of the gateway is booked with a break.

**Test:** `OrderVersionTest.foreignIdThatDecodesAsAnUnusedDayIsABreak`.
