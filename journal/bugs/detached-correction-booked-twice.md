# A detached order's correction was booked again as a discarded fill

**Found by:** independent testing of the FIX connector.

**Symptom:** A fill of 30 was corrected to 40. After a detach, the next day's opening and the venue's reset, the cancel's CumQty of 40 booked a fill of 10 that never traded.

**Cause:** The net change by busts and corrections was kept by order ID, and only for the current day.

**Fix:** A detached order's outcome row keeps it. A report of an earlier day no longer reads that of the current day's order with the same ID.

Independent testing then got the same fill from the answer for a pending replace's ID, after the order's final event. Such an answer now books nothing.

**Cost:** None measured. **Test:** `DetachedOutcomeTest.correctedQuantityIsNoDiscardedFillOnTheNextDay`.
