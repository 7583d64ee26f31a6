# `symbols feed` skipped symbols that were added after its start

**Found by.** Independent testing of the risk rules.

**Symptom.** The band of such a symbol never moved, and a buy at 105 was acked after a price of 50.

**Cause.** The feed read the list of symbols once.

**Fix.** An unknown symbol makes it read the list again, at most once a second. A line within that second is still reported and skipped.

**Test.** `GroupOutageCommandsTest.feedServesTheOtherGroupAndSymbolsThatAreAddedLater`.
