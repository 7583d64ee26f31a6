# Strategies got `DAY_CLOSED` in an open day

**Found by:** independent testing of the core.

**Symptom:** A venue that was down during `day close` and `day reopen` confirmed the close later.

**Cause:** The last confirmation published the event without checking the day.

**Fix:** It is published only while the day is closed.

**Cost:** None.

**Test:** `DayCloseCompletionTest.lateConfirmationSendsNoDayClosedInAReopenedDay`.
