# The history search took another day's bust for this order's

**Found by:** independent testing of the FIX connector.

**Symptom:** Orders of two earlier days had the same client order ID and ExecID. After the first was busted and 134,000 fills had followed, the second's bust was dropped as a repetition.

**Cause:** An event with `PREVIOUS_DAY` does not state its order's day.

**Fix:** From version 4, the stored event has a 14-bit code of its order's day, in a detail field that executions did not use. It is in no digest and no client's frame.

**An incomplete first attempt:** Comparing the account, symbol, side and OrderID still confused two orders that agree in all of them. That comparison remains for events without the code:
those from before version 4, and those that another group has transferred. `ExecutionSearchTest.bustOfAnotherDaysOrderWithoutADayCodeIsIgnored` is expected to fail.

**Cost:** Up to 3 bytes for each such event.

**Test:** `ExecutionSearchTest.bustOfAnotherDaysOrderWithTheSameOrderIdIsIgnored`, `bustOfAnotherDaysOrderWithTheSameIdsIsIgnored` and `EarlierOrderReportTest.eventOfAnEarlierDaysBustStatesItsOrdersDay`.
