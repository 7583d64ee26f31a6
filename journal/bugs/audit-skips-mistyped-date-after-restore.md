# After a restore, the audit could not read a mistyped later date

**Found by.** Independent testing of the operator's tools, by reading. `--day` failed with "has no trading day".

**Cause.** The replay started from the restore's base whenever that had an earlier date, although the mistyped day had ended before it.

**Fix.** A base that has used the selected date is skipped.

**Cost.** That day needs the archives from before the backup.

**Test.** `RestoredJournalTest.mistypedLaterDateBeforeTheBaseIsReplayed`.
