# The `FILLED` of a correction had no order

**Found by.** Independent testing of the clients. After a FIX trade correction, `event.order` was null although the order was open and cached.

**Cause.** That event has a negated ID, so that it changes no order. Both clients searched for the negated ID.

**Fix.** They attach the unchanged order. An execution with `PREVIOUS_DAY` still has none, because its ID can belong to another order today.

**Cost.** None found.

**Test.** `CachedOrdersTest.fillWithANegatedIdChangesNoOrderAndOnlyACorrectionHasOne` and `test_observed_replace.py`.
