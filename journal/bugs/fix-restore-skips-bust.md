# A restore dropped a bust that followed the venue's reset

**Found by:** two independent testers, of the FIX connector and of restores.

**Symptom:** The position was 1,005 after the restore and 995 before the loss, with no alarm.

**Cause:** The replay took each report below the backup's number for a repetition, until one named a later day. A bust names the earlier day.

**Fix:** The session keeps a hash of its numbering's first report. If the replay starts with another, nothing is skipped.

**Cost:** None. A backup of a numbering that started before version 4 has no hash, and [relies on the recent executions](fix-restore-of-unidentified-numbering.md).

**Test:** `SequenceRecoveryTest.restoreBooksABustThatFollowedTheVenuesReset`.
