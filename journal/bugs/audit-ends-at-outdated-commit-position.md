# After a rollback to 0.3.0, a single replica's audit ended at the rollback

**Found by.** Independent testing of the [commit record](audit-includes-uncommitted-entries.md), whose regression it was. `audit export --dir` omitted closed days, with a warning and exit code 0.

**Cause.** Release 0.3.0 does not update `commit.position`, and the audit took the record for the journal's committed end.

**Fix.** The record is only a lower bound, as are the snapshots and archives. If entries follow the highest bound and may belong to the result, the exit code is 3.

**Failed attempt.** Ignoring a record after an older release's metadata update, or 5 s of later entries. That included uncommitted acks, and still ended early in the first 5 s.

**Cost.** The current day of one crashed replica, or of one of an earlier release, gives exit code 3. The command waits 1.5 s for a record to advance.

**Test.** `DataOptionsTest.exportWithEntriesAfterTheCommitPositionFails` and `ArchiveSelectionTest.archivesExtendAnOutdatedCommitPosition`.
