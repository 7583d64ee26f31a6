# A cache dropped an order that a pending replace kept open

**Found** by independent testing of the clients, as a lead. An order for 10 filled while its replace to 20 was pending. It left `listOpenOrders()` until `REPLACED`, although 10 more could fill.

**Cause.** The cache knew only the IDs of pending replaces, and compared the fills with the confirmed quantity. The gateway compares them with the largest acked one.

**Fix.** Both caches record the quantity of each replace, and `ImageReplace` carries it to a new instance. The order ends at `REPLACE_REJECTED` if nothing else can fill.
For an observer, the stored ack of a replace has its quantity (`Rule.REPLACE_QUANTITY_IN_ACKS`), and protocol 4 sends it in the `NamedAckEvent`. The clients keep it out of the event's `quantity`, so that a sum over the acks counts each order once.

**Cost.** 8 bytes in each `ImageReplace`, a map entry for each pending request, and a varint in each stored ack of a replace. Not measured.

**Test.** `PendingReplaceTest`, `ObservedReplaceTest`, python/tests/test_observed_replace.py, `CacheRestartScenarioTest.newCacheKeepsAFilledOrderOpenUntilItsLargerReplaceIsRejected`, and python/tests/test_cache.py.
