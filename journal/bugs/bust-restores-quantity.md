# A bust that restored LeavesQty left a working order outside every limit

**Found by:** independent testing of the FIX connector.

**Symptom:** With a limit of 100, 160 worked at the venue, and `kill` exited with 0 while 60 worked.

**Cause:** The journal had neither LeavesQty nor CumQty, so an order ended when its fills summed to its quantity.

**Fix:** `InboundReportEntry` has the order's state, and `OrderStateChecks` compares it with the order. A higher LeavesQty is reserved, the
order is canceled, and the session gets a break. `ReopenedOrders` does the same for a deleted order, through the tables of detached orders.

**Rejected:** Letting the order follow the venue: both clients' caches would end it while it works. A column for the venue's quantity: it
would raise the heap estimate of every gateway.

**Cost:** 74 more bytes in the journal for each report. A venue that restores busted quantity stops its session at each such bust, until
`session resync`.

**Test:** `OrderStateCheckTest.bustThatRestoresQuantityRaisesTheReservationAndCancelsTheOrder`,
`bustThatReopensAFilledOrderIsReservedUntilItsCancelIsConfirmed`.
