# `reconcile` ignores a FIX venue's orders

Found by a review of the project's documents.

**Symptom.** An order that a FIX venue had opened twice, or that only one side had, was no break until it filled.

**Cause.** Only executions were compared.

**Fix.** `OrderReconciler` matches the acceptances in a log or ledger with the journal's orders, by first ClOrdID. Two OrderIDs for one ClOrdID are a duplicate.
A record without any acceptance is compared by executions only. Terms and final states are still not compared.

**Cost.** Memory for each order in the venue's record.

**Test.** `FixLogReconciliationTest.duplicatedUnknownAndMissingOrdersAreFound` and `duplicatedOrderInLedgerIsFound`.
