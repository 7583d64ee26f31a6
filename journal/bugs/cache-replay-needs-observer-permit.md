# With 12 observers, a cache of the previous day could not start

**Found** by independent testing of the clients. The trading client ended with "too many observers".

**Cause.** The cache's replay logs on as an observer.

**Fix.** A trading key needs no permit for an execution history. The connection limit still bounds it.

**Test.** `ConnectionLimitsTest.replayOfACacheNeedsNoObserverPermit`.
