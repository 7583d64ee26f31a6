# After a reset, an order ended without its discarded fills

**Found by:** a review of the fix for [discarded reports](fix-reset-discards-reports.md).

**Symptom:** A partly filled order ended at the venue while the session was down, and a reset discarded both reports. The resync canceled it, released its exposure, and booked no fill.

**Cause:** The venue answers with an OrderCancelReject, which has no CumQty in FIX 4.2 or 4.4.

**Fix:** Such an order becomes a detached one, without a final event, and each of its IDs gets an OrderStatusRequest. The answer's CumQty is booked, and then the order ends.
If the venue rejects or ignores the request, or calls the order unknown, the order ends, but the carried exposure of its account, symbol and side stays reserved until `clear-breaks`.

Keeping the break until the fills are known was rejected: a venue that forgets yesterday's orders would stop the session every time that it returns from a detach.

**Faults of the first attempt,** from independent testing: a filled order with a pending replace kept its exposure although its CumQty was stated; the reset's alarm hid the one about the reservation;
and `config apply` moved an account away from its reservation, which is now refused. `DetachedOutcomeTest.statedFillsOfAnOrderWithAPendingReplaceKeepNoExposure` and `accountWithUnknownFillsKeepsItsRoutes` show the first and the last.

**Cost:** Such an order ends one timer entry and one round trip later, or up to two report timeouts later. The kept exposure includes that of the session's other detached orders with the same account, symbol and side. Needs version 4.

**Test:** `SequenceRecoveryTest.orderThatEndedBeforeAResetStaysReservedUntilItsFillsAreKnown`, and `DetachedOutcomeTest.resyncRequestsTheStatusAndBooksTheDiscardedFillsBeforeTheFinalEvent` and `unknownFillsStayReservedUntilClearBreaksWhileTheSessionTrades`.
