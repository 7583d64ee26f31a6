# `reconcile` ignores a FIX venue's orders

Found by a review of the project's documents.

**Symptom.** An order that a FIX venue had opened twice, or that only one side had, was no break until it filled.

**Cause.** Only executions were compared.

**Fix.** `OrderReconciler` matches the acceptances in a log or ledger with the journal's orders, by first ClOrdID. Two OrderIDs for one ClOrdID are a duplicate.
A record without any acceptance is compared by executions only.
The terms of each acceptance are compared with the acked request, and those of each confirmed replace with its event. At the journal's end, an order must not work on one side and
have ended on the other. A log can repeat old messages, so an end outranks a working status unless a new bust or replace reopens the order. A cancel reject, or OrdStatus Rejected, proves neither.

**Cost.** Memory for each order and replace in the venue's record.

**Test.** `FixLogReconciliationTest.duplicatedUnknownAndMissingOrdersAreFound`, `duplicatedOrderInLedgerIsFound`, `eachDifferentTermIsABreak` and the two `orderThatHasEndedOnly…` tests.
