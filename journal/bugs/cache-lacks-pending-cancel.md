# A new cache lacked the pending cancels

**Found** by reading, after the fix for replace IDs. After a strategy's restart, the reject of its earlier cancel had no `event.order`, and the order showed no pending request.

**Cause.** A state image was built from the order rows, and only a cancel's request row has its ID.

**Fix.** An image for a cache starts with one pass over the unanswered requests of the sessions that have a cancel, and sends each of the strategy's cancels as a pending `ImageReplace`.
A column in the order row was rejected: the row fills its cache line, and its extension would cost every cancel a second one.

**Cost.** That pass, in the logon's step. Not measured.

**Test.** `CacheRestartScenarioTest.newCacheFindsAnOrderByItsPendingCancel`. The Python clients read the same frame.
