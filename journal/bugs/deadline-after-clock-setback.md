# After a whole group's restart, a clock that was behind extended the send deadlines

**Found by.** A review of the journal.

**Symptom.** With the clocks set back by a minute during an outage of 10 s, an order with a deadline of 3 s was sent.

**Cause.** A restarted replica has measured no offset to the previous primary, so it compared the old deadlines with its own clock.

**Fix.** From version 4, if an epoch starts at least 100 ms before the previous batch's wall-clock time and without a measured or [reported](restarted-successor-ends-deadlines.md) offset, the length of the
outage is unknown. The deadlines then move back by the longest configurable one, so the unsent requests end with `SEND_DEADLINE`.

**Cost.** Such a takeover also ends requests that were still within their deadline.

**What remains.** A clock that has gone back by less than the outage shows a shorter outage, and no other clock spans it. A build that ended every deadline at a takeover
without a known offset passed `clockOffsetWithinTheOutageDoesNotChangeADeadline`, but canceled an acked order in `failoverEndsNoRequestInDoubt`, where no clock is wrong. It was reverted.

**Test.** `StaleRequestScenarioTest.clockOffsetAfterARestartOfTheGroupDoesNotChangeADeadline` and `Version4LimitRulesTest.clockThatIsBehindTheJournalEndsTheEarlierDeadlines`.
