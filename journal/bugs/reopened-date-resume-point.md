# A resume point of a date's earlier opening skipped fills

**Found** by independent testing of the clients. After a mistaken roll and its correction, a resume point from before the roll skipped the new day's first events.

**Cause.** A date without a request can open again, and its sequences restart, but a resume point has only the date and the sequence.

**Fix** (`Rule.REOPENED_DATE_SEQUENCES`). The date keeps the highest sequence of its earlier openings. A resume point or a checkpoint up to it gets
`INVALID_SEQUENCE`, unless it is from the instance that has logged on since. Forbidding the second opening would block a day's trading, and continuing
the sequence would leave a gap in a replay from 0.

**Cost.** On such a date, an observer or a new instance with a valid point among those first few sequences is refused too, and starts from a state image or from 0.

**Test.** `DayIdentityTest.reopenedDateRefusesResumePointOfItsEarlierOpeningFromVersion4`.
