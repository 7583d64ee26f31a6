# A detached session's orders got no final event

**Found by:** a review of the code.

**Symptom:** After `session detach`, a strategy never learned that its orders had ended. A FIX order whose cancel the venue refused on a later day was released only on the operator's word.

**Cause:** The detach deleted the orders, and on a later day their IDs belong to other orders.

**Fix:** `DetachedOutcomeTable` keeps each order's terms and fills. The order gets `CANCELED` with a FIX venue's report, or else at the session's reset, unless its fills have completed it.
On a later day the event has the reason `PREVIOUS_DAY` and the negated ID, as that day's executions have, so no client applies it to a new order.
A refused cancel of an earlier day's order is followed by an OrderStatusRequest, whose answer can prove the end.

**Remaining:** If the venue proves nothing in either answer, only an operator can; see [limits of the design](../inherent-limits.md).

**Cost:** One table row for each detached order. Needs version 4.

**Test:** `DetachKnownIssueTest.detachedOrderGetsAFinalEventWhenItsVenueCancelsIt`, and `DetachedOutcomeTest.simulatedVenuesOrderGetsItsFinalEventAtTheReset`, `filledOrderGetsNoCancel` and `statusReleasesAnEarlierDaysOrderWhoseCancelIsRefused`.
