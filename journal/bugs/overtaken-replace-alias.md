# An overtaken replace with a used ID left an alias of its target

**Found** by independent testing of the clients, as a lead from reading. After the replace's `ID_CONFLICT`, a cancel of that finished ID canceled the replace's target.

**Cause.** The `OvertakenRequestEntry` made the ID a name of the target for the rest of the day, whatever the lookup found. No release has that entry.

**Fix.** The alias lasts only until the replace's answer, and only in its logon. If the ID is used, the primary withdraws it with a second entry before it answers. If the replace is new,
its denial records the ID like that of any denied replace. A later logon sends an unanswered replace again before the requests that name it.

Before the answer, a request that names the ID still acts on the replace's target, which is the last meaning that the strategy gave it. Otherwise it would have to wait for the disk.
That part is open: `OvertakenRequestTest.cancelOfAnEndedOrderIgnoresAnOvertakenReplaceWithItsId` is expected to fail.

**Cost.** One more entry for each overtaken retry of a replace.

**Test.** `RetryFilterTest.overtakenReplaceThatProvesAConflictWithdrawsItsTarget` and `OvertakenRequestTest`.
