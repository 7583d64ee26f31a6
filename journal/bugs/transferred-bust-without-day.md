# A transferred bust could hide the bust of another day's order

**Found by:** a review of the [search of the event history](old-execution-booked-twice.md).

**Symptom:** A search took a transferred bust for one of the searched order, if their client order IDs, execution IDs, account, symbol and side were equal. That order's own bust was then dropped as a repetition.

**Cause:** A transfer did not carry its order's trading day, so its event had no day code.

**Fix:** `MovedExecutionEntry` has the day, and the holder's event has its code.

**Remaining:** A bust that was stored before version 4, on the day of its activation, has no day code, and the event has no other trace of its order's day. The venue's OrderID must then be equal too.
Comparing the busts' own ExecIDs was rejected without being built: a venue that reports one bust twice, as an ExecutionReport and a TradeCaptureReport, would have it booked twice.
`ExecutionSearchTest.bustOfAnotherDaysOrderWithoutADayCodeIsIgnored` is expected to fail.

**Cost:** 4 bytes for each transfer.

**Test:** `MovedEventTest` for the event, and `ExecutionSearchTest.bustOfAnotherDaysOrderWithTheSameOrderIdIsIgnored` for the search.
