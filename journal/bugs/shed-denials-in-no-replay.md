# Most denials of shed orders are in no replay

**Found** by an independent review of the documents. **Open.** A resumed strategy or an observer gets only the denial of each run's last ID, and another order under a shed ID gets that denial instead of `ID_CONFLICT`.
No shed order trades, and a retry returns its denial.

**Cause.** A `ShedRun` names only a range. The gateway has neither the fields of its orders nor a list of its IDs.

**Not fixed, and no fix was built.** Sending the fields is the same as not shedding, and `OverloadScenarioTest` and `DistantClientScenarioTest` require shedding. A run with a bitmap of its IDs could
get an event for each, at the cost that [the overload journal](../overload.md#shedding-in-the-client) estimates. It would still have no fingerprints.

**Test.** `ShedDenialEventsTest` and `ShedRunTest.otherOrderUnderAShedIdIsAConflict`, both expected to fail.
