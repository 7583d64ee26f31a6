# `backup` exited with 0 although it had omitted a damaged journal

**Found by:** independent testing of backups and restores.

**Symptom:** After a restore, `audit export` lacked the entries behind one inverted byte.

**Cause:** The copy skipped damage, and nothing compared its result with the segments' ranges.

**Fix:** The command counts the copied entries, and exits with 1 if any is missing. The backup is still completed, because its state is
intact.

**Cost:** None.

**Test:** `JournalBackupTest`.
