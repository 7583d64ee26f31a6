# A restore that keeps its date cannot remove a venue with an open order

**Found by.** Independent testing of restores. A midday backup had an open order at a FIX venue, which was removed that evening. After `accept-journal`, `day close` and `session detach`,
`config apply` refused the removal, and an order that fitted got `POSITION_LIMIT`.

**Cause.** `SessionChanges.hasExcusedOrders` requires `HAS_REOPENED_ORDERS`. [Opening a lost day](restore-expires-working-order.md) sets that flag, but `session detach` does not.

**Still open.** `AbsentSessionRestoreTest.removalOfAnExcusedSessionReleasesAnOrderOfTheCurrentDay` is expected to fail.
