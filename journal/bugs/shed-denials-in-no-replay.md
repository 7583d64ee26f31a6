# Most denials of shed orders are in no replay

**Found** by an independent review of the documents. **Open.** A resumed strategy or an observer gets only the denial of each run's last ID, and another order under a shed ID gets that denial instead of `ID_CONFLICT`.
No shed order trades, and a retry returns its denial.

**Cause.** A `ShedRun` names only a range. The gateway has neither the fields of its orders nor a list of its IDs.

**Failed attempt.** Sending the fields is the same as not shedding, so a build sent no `SendWindow`. In `DistantClientScenarioTest` its denials were sequenced, but some came when the order was 6 s old.
In `OverloadScenarioTest`, 100 ms of a flood took 1,334 entries, against a limit of 1,000. It was reverted.

**Not built.** A run with a bitmap of its IDs could
get an event for each, at the cost that [the overload journal](../overload.md#shedding-in-the-client) estimates. It would still have no fingerprints.

**Test.** `ShedDenialEventsTest` and `ShedRunTest.otherOrderUnderAShedIdIsAConflict`, both expected to fail.
