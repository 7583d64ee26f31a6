# A late bust of a removed strategy had no event

**Found** by independent testing of the drop copy, as a lead from reading: that a follower never searches a dropped source again. The bust was missing, without a warning, but for another reason.

**Cause.** The state machine booked the execution, and published an event only for a configured strategy. A follower does observe a dropped source again once the gateway names it.

**Fix.** With `Rule.REMOVED_STRATEGY_EXECUTIONS`, the event is published if the account still has a route in the group. That of a moved account stays in its new group.

**Cost.** If the strategy's key is revoked, that day's copy of the account exits with 1, since it [cannot read the event](drop-copy-removed-strategy.md).

**Test.** `DropCopyTest.followerPrintsALateBustOfAStrategyThatHasLeftTheGroup` and `lateBustOfAStrategyWithARevokedKeyFailsTheCopy`.
