# After a cold start on old disks, the audit followed the wrong archives in two cases

**Found by.** Independent testing of the operator's tools.

| Symptom | Cause | Fix |
|---|---|---|
| An audit of the archives alone failed for a missing index. | The journal's end came from the last archive, which was a lost one. | Without segments, every archive is checked first. |
| After the restore of a newer backup, the export had the discarded history. | Of two files that disagree, the older always counted as lost. | A file that is later than the backup's last batch, at an earlier index, is the lost one. |

**Cost.** Both rules rely on the wall clock, within one second.

**Test.** `ArchiveSelectionTest.archivesAloneEndWithTheCurrentHistory` and `restoreOfANewerBackupDiscardsTheColdStartsHistory`.
