# After a rollback to 0.3.0, a single replica's audit ended at the rollback

**Found by.** Independent testing of the [commit record](audit-includes-uncommitted-entries.md), whose regression it was. `audit export --dir` omitted closed days, with a warning and exit code 0.

**Cause.** Release 0.3.0 does not update `commit.position`, and the audit trusted a record of any age.

**Fix.** A record that precedes the journal's end is ignored if the last update of `replica.meta` is in the older format, or if the entries after it span over 5 s of journal time.
The second condition covers a backup that is rolled back without an election. The audit then reads the whole journal, and prints `KNOWN_COMMITTED false`.

**Cost.** A tail that really stayed uncommitted for over 5 s is included too, with `KNOWN_COMMITTED false`. In the first 5 s of entries after a rollback without an election, the record still applies, with its warning.

**Test.** `ArchiveSelectionTest.commitPositionIsIgnoredAfterAnOlderReleaseUpdatesTheMetadata` and `commitPositionIsIgnoredIfTheLaterEntriesSpanOverFiveSeconds`.
