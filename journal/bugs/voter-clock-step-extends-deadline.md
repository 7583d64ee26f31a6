# A step of the voter's clock extended a send deadline

**Found by.** Independent testing of [the voter's clock report](restarted-successor-ends-deadlines.md), whose regression it was. The voter's clock stepped back while the group had no primary,
a restarted replica won the election, and an order with a deadline of 3 s was filled after 12 s.

**Cause.** The voter subtracted an offset of any age from its wall clock, so it reported its own step as the primary's time. A candidate used its own measurement in the same way.

**Fix.** The measurement includes the wall clock minus the monotonic clock, and a later backward step corrects the offset. A forward step cannot be told from a suspension of the host,
so the voter then sends no report.

**Still open.** After a voter's forward step or suspension, a restarted successor uses its own clock, as with a voter that has just restarted.

**Test.** `StaleRequestScenarioTest.standbyClockStepWithoutAPrimaryDoesNotChangeADeadline`.
`clockOffsetOfARestartedSuccessorEndsNoRequestAfterTheVotersForwardStep` is expected to fail.

**Since version 5,** [another mechanism](../withheld-orders.md#deadlines-across-a-takeover-in-journal-time-version-5) replaces this measurement and its unit test. `StaleRequestScenarioTest` has the cases, which now pass.
