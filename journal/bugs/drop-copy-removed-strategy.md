# `drop-copy` omitted a strategy that was removed after the close

**Found** by reading, after the fix for lost accounts. The day's fills of that strategy were missing, with a warning and exit code 0. A running `--follow` ended with an error.

**Cause.** A removed strategy could be observed only for the previous day, and the removal ended its observers.

**Fix.** With `Rule.REMOVED_STRATEGY_OBSERVERS`, it can be observed while it has events of the current day. After the roll, the drop copy checks the retained day for a gap, and then drops that source.

**Cost.** Until the next day opens, only a key revocation ends such an observer. The key could already replay those events after the roll.

**Test.** `DropCopyTest.strategyThatWasRemovedAfterTheCloseIsObserved` and `followerOutlastsTheRemovalOfAStrategy`.
