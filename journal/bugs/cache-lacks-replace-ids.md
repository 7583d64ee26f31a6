# After a restart, the cache lacked an open order's replace IDs

**Found** by independent testing of the clients and of their records. Events of an open order had no `order`.

**Cause.** A state image had only an order's first and current ID.

**Fix.** From strategy protocol 4, an image for a cache or an observer key has each order's pending replaces and its newest settled ones. The settled ones share 65,536 frames, which is what a cache retains. An earlier instance's pending cancel is still unknown, because the engine does not keep its ID with the order.

**Test.** `CacheRestartScenarioTest.newCacheFindsAnOrderByItsSupersededAndItsPendingReplaces` and `python/tests/test_protocol_4.py`.
