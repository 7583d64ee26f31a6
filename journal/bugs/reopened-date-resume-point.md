# A resume point of a date's earlier opening skipped fills

**Found** by independent testing of the clients. After a mistaken roll and its correction, a resume point from before the roll skipped the new day's first events.

**Cause.** A date without a request can open again, and its sequences restart, but a resume point has only the date and the sequence.

**Fix** (`Rule.REOPENED_DATE_SEQUENCES`). The date keeps the highest sequence of its earlier openings. A resume point or a checkpoint up to it gets
`INVALID_SEQUENCE`, unless its client has logged on since. Forbidding the second opening would block a day's trading, and continuing
the sequence would leave a gap in a replay from 0.

The first version exempted only the trading instance, and independent testing showed that a failover then ended a running observer.
An observer's `instanceNumber`, which every released client repeats at its next logon, now identifies the opening.

**Cost.** On such a date, a new client with a valid point among those first few sequences is refused too, and starts from a state image or from 0.

**Test.** `DayIdentityTest.reopenedDateRefusesResumePointOfItsEarlierOpeningFromVersion4` and `observerResumesOnlyInTheOpeningInWhichItLoggedOn`.
