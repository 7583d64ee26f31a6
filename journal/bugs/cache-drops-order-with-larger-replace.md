# A cache dropped an order that a pending replace kept open

**Found** by independent testing of the clients, as a lead. An order for 10 filled while its replace to 20 was pending. It left `listOpenOrders()` until `REPLACED`, although 10 more could fill.

**Cause.** The cache knew only the IDs of pending replaces, and compared the fills with the confirmed quantity. The gateway compares them with the largest acked one.

**Fix.** Both caches record the quantity of each replace, and `ImageReplace` carries it to a new instance. The order ends at `REPLACE_REJECTED` if nothing else can fill.
An observer's `order` still follows the confirmed terms, because the stored ack of a replace has no quantity.

**Cost.** 8 bytes in each `ImageReplace`, and a map entry for each pending request. Not measured.

**Test.** `PendingReplaceTest`, `CacheRestartScenarioTest.newCacheKeepsAFilledOrderOpenUntilItsLargerReplaceIsRejected`, and python/tests/test_cache.py.
