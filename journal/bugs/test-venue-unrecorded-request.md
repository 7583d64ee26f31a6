# The test venue could store a request's number before its row

**Found by** a review of the FIX test venue, from reading.

**How it showed.** It did not, in any run. A crash in the interval would have left QuickFIX/J's file store with the number of a request that the ledger
lacks, and the checker would have blamed the gateway for a lost request.

**Cause.** `fromApp` queued a request and then processed the queue only if it was not empty. The market thread's `advanceTime` could take the request in between,
so `fromApp` returned, and QuickFIX/J stored the number, while the other thread had yet to write the row.

**Fix.** The session's thread always takes the market's lock, which the other thread holds until the row is written. It costs one uncontended lock for each session-level message.

**Test.** `FixMarketTest.requestThatTheMarketThreadTakesHasItsRowBeforeItsCallbackReturns`.
