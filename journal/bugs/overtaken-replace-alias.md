# An overtaken replace with a used ID left an alias of its target

**Found** by independent testing of the clients, as a lead from reading. After the replace's `ID_CONFLICT`, a cancel of that finished ID canceled the replace's target.

**Cause.** The `OvertakenRequestEntry` made the ID a name of the target for the rest of the day, whatever the lookup found. No release has that entry.

**First fix.** The primary withdrew the alias with a second entry once the lookup had found the ID. Until then, a request that named the ID still acted on the replace's target.

**Fix.** The state machine has no such alias. A cancel or replace that names an overtaken replace is recorded as overtaken too, and is journaled after that replace's lookup.
It delays no other request. A later logon sends both again, in the same order.

**Rejected by reasoning.** Denying the request at once would leave the order working whenever the replace is new, although a cancel may name any ID of its order.

**Cost.** That request waited 0.6 s at most, and now waits for the disk or a handover, even if the replace is a retry. With one slow disk the handover comes first.
`RetryFilterTest.cancelThatNamesASlowReplaceWaitsUnderOneSecond` is expected to fail.

**Test.** `OvertakenRequestTest.cancelOfAnEndedOrderIgnoresAnOvertakenReplaceWithItsId`, `RetryFilterTest.cancelOfAUsedIdAwaitsTheConflictOfAnOvertakenReplace` and
`requestThatNamesAnOvertakenReplaceFollowsItAndDelaysNoOther`.
