# An order stayed open if a request crossed its last fill

**Found by:** independent testing of the FIX fixes.

**Symptom:** A fill with OrdStatus Canceled left 40 reserved, with no final event, when a cancel or replace was pending.

**Cause:** The new check left that case to the request's answer, which then waited for the report.

**Fix:** Such a fill ends its order at once. After a strategy's cancel is rejected with proof of the end, the gateway sends its own.

**Rejected:** The first version also canceled a filled order that only a pending replace kept open, at a bust with Done for day. Two
simulator seeds found that.

**Cost:** One more cancel when a reject precedes the final report.

**Test:** `OrderStateCheckTest.lastFillEndsItsOrderBehindAPendingCancelAndReplace`, `bustDoesNotCancelAFilledOrderWithAPendingReplace`.
