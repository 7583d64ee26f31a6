# An overtaken cancel-all or reducing replace got `ORDER_TOO_OLD`

**Found** by an independent review of the promises: cancels, and replaces that only lower a quantity, are valid at any age.

**Cause.** Once later requests had [passed a slow lookup](cancel-all-waits-for-lookup.md), the state machine denied the slow request. Applied late, a cancel-all
would have canceled the later orders, and a replace would have undone a later one.

**Fix.** The `OvertakenRequestEntry` records the request's position, and waits where the request would: behind an allocation or a bulk cancel.

- A cancel-all reserves a bulk cancel number. Later orders get a higher first number, as they do during a bulk cancel, so it covers exactly the earlier ones.
  Its entry follows those of the deferred requests, or an earlier order would count as a later one.
- A replace gets the usual checks. If a later replace of its order has been admitted, it is denied with the new reason `REPLACE_SUPERSEDED`, and the order keeps the later terms.
  The order's own row in the `OvertakenRequestTable` records that, because a column would have added 8 bytes to every order.

**Cost.** One more byte in the entry, and a new reason. After an overtaken cancel-all, even a retry, each new order of that strategy writes its extension row until the next
bulk cancel or trading day. Once the table has a row, each replace searches it twice. Neither was measured.

**Test.** `OvertakenRequestTest`, and `RetryFilterTest.recordOfAnOvertakenCancelAllFollowsThatOfADeferredOrder`.
