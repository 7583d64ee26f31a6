# A restore left a FIX order working that was replaced after the backup

**Found by:** independent testing of the clients and connectors, and of the operator's tools.

**Symptom:** The strategy got `CANCELED`, and 200 worked against a limit of 100.

**Cause:** The replayed confirmation named an ID that the backup lacks, so the cancel named the superseded one, which the venue called
unknown.

**Fix:** During a restore, `RestoredReplaces` finds the order by the confirmation's OrigClOrdID, and adopts its ID and terms.

**Cost:** None.

**Test:** `OrderVersionTest.restoreFollowsTheReplacesThatTheBackupLacks`.
