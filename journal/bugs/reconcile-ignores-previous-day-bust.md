# `reconcile --day` ignores a previous day's bust that the journal lacks

Found by independent testing of the operator's tools.

**Symptom.** Today's statement had a bust of yesterday's fill, which the gateway never received. No daily run reported it.

**Cause.** Unmatched executions were filtered by their order's day, and a bust can be made on any later one.

**Fix.** Executions are matched on every replayed day, and a bust of an earlier order that none has is a break. If a checkpoint skipped the order's day, the
replay is repeated from there. Selecting by time was rejected: a CSV file has none, and a bust between two days belongs to neither.

**Cost.** A file of several days repeats an old missing bust in each later run. If the older archives are gone, a booked bust in such a file is a break that says so.

**Test.** `FixLogReconciliationTest.bustOfPreviousDayThatTheJournalLacksIsFound`, and the two tests that follow it.
