# `drop-copy` omitted a strategy that was removed after the close

**Found** by reading, after the fix for lost accounts. The day's fills of that strategy were missing, with a warning and exit code 0. A running `--follow` ended with an error.

**Cause.** A removed strategy could be observed only for the previous day, and the removal ended its observers.

**Fix.** With `Rule.REMOVED_STRATEGY_OBSERVERS`, it can be observed while it has events of the current day. After the roll, the drop copy checks the retained day for a gap, and then drops that source. If none remains, it exits with 1.

**Still open.** A tester showed that this helps only a strategy that has moved to another group: `config apply` also revokes a removed strategy's key, which the first test had omitted.
Letting a revoked key read would break the promise of revocation, and nothing else can observe that strategy. The gateway now names the lost account, so its copy exits with 1 instead of 0.

**Cost.** Until the next day opens, only a key revocation ends such an observer. The key could already replay those events after the roll.

**Test.** `DropCopyTest.removedStrategyWithARevokedKeyFailsTheCopy`, `strategyThatWasRemovedAfterTheCloseIsObserved` and `followerOutlastsTheRemovalOfAStrategy`.
