# The history search took another day's bust for this order's

**Found by:** independent testing of the FIX connector.

**Symptom:** Orders of two earlier days had the same client order ID and ExecID. After the first was busted and 134,000 fills had followed, the second's bust was dropped as a repetition.

**Cause:** An event with `PREVIOUS_DAY` does not state its order's day.

**Fix:** Such an event counts only with the order's account, symbol and side, and with an OrderID that the order or the held message has.

**Remaining:** Two orders that agree in all of these too. Telling them apart needs the day in the stored event.

**Cost:** None measured. **Test:** `ExecutionSearchTest.bustOfAnotherDaysOrderWithTheSameIdsIsIgnored`.
