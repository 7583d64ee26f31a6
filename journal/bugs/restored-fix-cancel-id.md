# A FIX restore did not fence the ID of a lost cancel

**Found** by independent testing of the operator's tools. The venue received a cancel and a new order with one ClOrdID.

**Cause.** The restore saw only the order's ID in a report.

**Fix.** It also fences the report's own ClOrdID. Only `Rule.ORDER_STATE_ENTRIES` journals that ID, so the fence needs no rule of its own.

**Test.** `LostHistoryTest.idOfLostFixCancelIsFencedFromVersion4`.
