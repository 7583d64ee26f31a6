# `reconcile --group` reported the other groups' FIX fills as missing

**Found by.** Independent testing of the operator's tools, by reading.

**Cause.** A log's rows had no session, so each counted for the selected group.

**Fix.** Messages to the CompIDs of the other groups' sessions are skipped. A CSV row names no session; its break says that it may belong to another group.

**Cost.** None. Selecting CSV rows by account was rejected, because it would hide the missing fills of an account that has moved since.

**Still open.** The CSV rows. `FixLogReconciliationTest.csvRowsOfAGroupThatIsNotReadAreSkipped` is expected to fail.

**Test.** `FixLogReconciliationTest.messagesOfAGroupThatIsNotReadAreSkipped`.
