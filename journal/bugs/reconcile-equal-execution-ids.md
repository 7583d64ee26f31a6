# `reconcile` confused ExecIDs that are unique only within an order

**Found by.** Independent testing of the operator's tools: two false breaks, and 42 s for 20,000 fills.

**Cause.** A correction redirected the busts of every order with that ExecID, and each execution was compared with all rows that had it.

**Fix.** Corrections are kept by order, and an execution is first looked up among its order's rows.

**Cost.** One more index of the venue's record in memory.

**Test.** `FixLogReconciliationTest.correctionDoesNotRedirectTheBustOfAnotherOrdersEqualExecutionId`. No test measures the time.
