# A TransactTime could overflow, or have its offset read as a fraction

**Found by:** independent testing of the FIX connector, as a lead.

**Symptom:** The year 9999 and `+0100` gave wrong times in events.

**Cause:** Neither the range nor the separator was checked.

**Fix:** Such a time counts as absent.

**Cost:** None.

**Test:** `OrderStateDecodingTest.timeOutOfRangeOrWithAnOffsetIsAbsent`.
