# A detached order's rejected replace has no event

**Found by.** Independent testing of late replaces. A frozen simulated venue held seven replaces while its session was detached. On the same day, the six that it confirmed got `REPLACED`,
and the one that it rejected got nothing after `ACKED`.

**Cause.** `OrderReportHandler` passes only [confirmations](detached-order-ignores-replace.md) to `DetachedOutcomes`.

**Still open.** `DetachedQuantityTest.lateRejectOfAReplaceOfTheCurrentDayIsPublished` is expected to fail.
