# A new order could trade with a quote that an acked cancel-all had not reached

**Found by:** a review of the documents.

**Symptom:** Beyond the first 4,096 cancels, later orders overtook the rest.

**Cause:** Version 3 had removed the wait behind a bulk cancel for every request.

**Fix:** A new order waits, with the requests behind it, if its account has working quantity on the other side of its symbol.

**Rejected:** Canceling that symbol's orders first: finding them scans every order, for each new one.

**Cost:** Such an order waits for the whole bulk cancel. In version 2, that took 1.9 s for a million orders; it was not measured again.

**Test:** `BulkCancelTest.orderOnTheOtherSideFollowsEveryCancelFromVersion4`.
