# A FIX restore did not fence the ID of a lost cancel

**Found** by independent testing of the operator's tools. The venue received a cancel and a new order with one ClOrdID.

**Cause.** The restore saw only the order's ID in a report.

**Fix** (`Rule.LOST_REQUEST_ID_FENCE`). It also fences the report's own ClOrdID, which version 4 journals.

**Test.** `LostHistoryTest.idOfLostFixCancelIsFencedFromVersion4`.
