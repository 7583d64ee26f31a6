# A restore opened a wrong date that had been corrected

**Found** by independent testing of the operator's tools: the restored group was on the mistyped date, with a new limit and no ID fence, and a retry filled again.
Independent testing of day rolls found the same after a reboot with intact disks, when a detached venue delivered the mistyped date's close late.

**Cause.** `JournalRestore` took every report of a later, unused date as proof of a lost day, and opened the highest date.

**Fix** (`Rule.LOST_DAYS_BY_REPORT_ORDER`).

- A close opens no day, and proves a loss only by its request number. The date is remembered, so that its resume points and the next day's are refused.
- A session's reports are in the order of the openings. If it answers a new order of an earlier date after it has reached the current one, that date is the correction.
- Sessions replay at their own pace, so a slower one can open the mistyped date again. The fences and fills of every lost day are therefore kept
  (`LostIdTable`, `RecoveredFillTable`), and apply whenever that day opens.
- If no session has orders of both dates, the reports cannot order them. The operator can correct the date until the confirmation, with its fence and notional.

Ordering the dates by the clock was rejected, because an evening job opens a day in advance.

**Cost.** A lost day without any order is not opened; the operator opens it. If a lost day opens twice, its events lack the fills that were recovered first.
The audit export has them.

**Test.** `LostHistoryTest` and `DayIdentityTest.lateCloseOfMistypedDateProvesNoLossAfterColdStartFromVersion4`.
