# After a whole group's restart, a clock that was behind extended the send deadlines

**Found by.** A review of the journal.

**Symptom.** With the clocks set back by a minute during an outage of 10 s, an order with a deadline of 3 s was sent.

**Cause.** A restarted replica has measured no offset to the previous primary, so it compared the old deadlines with its own clock.

**Fix.** From version 4, if an epoch starts at least 100 ms before the previous batch's wall-clock time and without a measured or [reported](restarted-successor-ends-deadlines.md) offset, the length of the
outage is unknown. The deadlines then move back by the longest configurable one, so the unsent requests end with `SEND_DEADLINE`.

**Cost.** Such a takeover also ends requests that were still within their deadline.

**A smaller setback.** A clock that has gone back by less than the outage shows a shorter outage. The monotonic clock spans a restart of the processes, so the sync marker keeps the last batch's
wall-clock time beside the monotonic time of its append. A primary without a measured or reported offset journals what its wall clock has lost against that (`clockOffsetWithinTheOutageDoesNotChangeADeadline`).
The batch may have arrived late, so this bound only shortens deadlines, and never replaces the rule above.

Counting deadlines in journal time alone was rejected by reasoning. That time counts at most 1.1 s of a whole group's outage, so that timeouts do not expire, and each such restart would then have to end every queued request.

**What remains.** No other clock spans a reboot of all hosts (`clockOffsetWithinARebootDoesNotChangeADeadline`). A build that ended every deadline at a takeover
without a known offset covered that, but canceled an acked order in `failoverEndsNoRequestInDoubt`, where no clock is wrong. It was reverted.

**Test.** `StaleRequestScenarioTest.clockOffsetAfterARestartOfTheGroupDoesNotChangeADeadline` and `Version4LimitRulesTest.clockThatIsBehindTheJournalEndsTheEarlierDeadlines`.

**Since version 5,** [another mechanism](../withheld-orders.md#deadlines-across-a-takeover-in-journal-time-version-5) replaces this measurement and its unit test. The case of a reboot remains.
