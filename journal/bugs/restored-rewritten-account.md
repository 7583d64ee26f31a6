# A FIX restore took a rewritten Account for an added account

**Found:** as a case that the first [fix for fills without Account](restored-fill-without-account.md) did not cover.

**Cause:** A restore adds each account that its backup lacks, so it could not tell a venue's own name for an account from one that was added after the backup.

**Fix:** From version 4, the adapter of a restored group passes on an unknown Account only if the configuration file has it. Any other report counts as one without Account.

**Cost:** Not measured. **Test:** `MessageDecoderTest.restoredGroupTakesOnlyAnAccountOfTheFileForAnAddedOne`.
