# `drop-copy` omitted a strategy that was removed after the close

**Found** by reading, after the fix for lost accounts. The day's fills of that strategy were missing, with a warning and exit code 0. A running `--follow` ended with an error.

**Cause.** A removed strategy could be observed only for the previous day, and the removal ended its observers.

**Fix.** With `Rule.REMOVED_STRATEGY_OBSERVERS`, it can be observed while it has events of the current day. After the roll, the drop copy checks the retained day for a gap, and then drops that source. If none remains, it exits with 1.

**Second fix.** Independent testing showed that this helped only a strategy that had moved to another group: `config apply` also revokes a removed strategy's keys, which the first test had omitted.
A revoked key must not read, and the copy exits with 1 if it has only that. So `config apply` now replaces the host's observer key file with the next generation, as `keys revoke` does.
It issues no trading key. `keys revoke` accepts a removed strategy, so the new key can be revoked too.

**Still open.** Only another observer of the account in the same group names a removed strategy to the copy, and only the configuration has the group's addresses. No fix was built.
`DropCopyTest.onlyStrategyOfAnAccountIsObservedAfterItsRemoval` is expected to fail.

**Cost.** Until the next day opens, only a key revocation ends such an observer. The key could already replay those events after the roll. A running `--follow` ends at the removal,
and another host needs a copy of the new key. `config apply` sends one more query.

**Test.** `RemovedStrategyTest`, and `DropCopyTest.removedStrategyWithARevokedKeyFailsTheCopy`, `strategyThatWasRemovedAfterTheCloseIsObserved` and `followerOutlastsTheRemovalOfAStrategy`.
