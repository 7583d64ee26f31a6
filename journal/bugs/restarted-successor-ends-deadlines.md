# A takeover just after a restart ended queued requests unsent

**Found** by a review of the documents. With the successor's clock 60 s behind or ahead, an order that was within its deadline ended with `SEND_DEADLINE`.
The first case came with [the fix for a clock setback](deadline-after-clock-setback.md).

**Cause.** A replica measures its offset from more than a second of the primary's heartbeats. A restarted one has no measurement.

**Fix.** A voter that has a measurement, or that was the primary itself, sends the time on that primary's clock in a `PrimaryClockReport` before its vote.
A candidate without a measurement journals the offset from it. The report was written at an unknown moment of the election, so the candidate takes the
lowest offset that fits, which extends no deadline, or none if the two clocks may agree.

**Rejected by reasoning.** The restarted replica's first heartbeats may be a backlog, whose delay would extend the deadlines.

**Cost.** Replication protocol 4. A corrected deadline is shorter by up to the election's duration. A voter of release 0.3.0 sends no report.

**Still open.** If the voter has just restarted too, no running process knows that clock. The same journal and clock readings then follow from a short outage and from a long one
with a larger setback, and one requires the send while the other forbids it.

**Test.** `StaleRequestScenarioTest.clockOffsetOfARestartedSuccessorDoesNotChangeADeadline` and `handoverToARestartedReplicaWithAClockOffsetEndsNoRequest`.
`clockOffsetAfterAShortRestartOfTheGroupEndsNoRequest` is expected to fail.

**Since version 5,** [another mechanism](../withheld-orders.md#deadlines-across-a-takeover-in-journal-time-version-5) replaces this measurement and its unit test. `StaleRequestScenarioTest` has the cases, which now pass.
