# `reconcile --group` reported the other groups' FIX fills as missing

**Found by.** Independent testing of the operator's tools, by reading.

**Cause.** A log's rows had no session, so each counted for the selected group.

**Fix.** Messages to the CompIDs of the other groups' sessions are skipped. A CSV row names no session, so its strategy and account decide. It is skipped if the configuration routes them
only to other groups, and the journal of its day does not permit them. A row that may be either group's is `REPORT_OF_UNKNOWN_GROUP`, which still exits with 1.

**Rejected.** Selecting CSV rows by the configuration alone, which would hide the missing fills of an account that has moved since.

**Cost.** With `--group` and a CSV file, the permissions of each replayed day are held in memory.

**Test.** `FixLogReconciliationTest.messagesOfAGroupThatIsNotReadAreSkipped`, and its tests whose names start with `csv`.
