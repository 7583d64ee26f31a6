# Discarding unsent orders deleted a sent order from the cache

**Found** by independent testing of the clients. With a queued retry, the ID of a sent order was returned as never sent, and the order worked at the venue while the cache lacked it.

**Cause.** The discard looked at each unsent frame alone.

**Fix.** In both clients, a request stays queued if an earlier pending or shed request has its ID. It cannot trade, and so each request is either returned or answered.

**Test.** `DiscardTest` and `python/tests/test_discard.py`.
