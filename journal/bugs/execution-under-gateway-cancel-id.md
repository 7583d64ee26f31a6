# A bust or fill under the ClOrdID of the gateway's own cancel is lost

Found by independent testing of the FIX connector.

**Symptom.** After a cancel-all, a FIX 4.2 venue busts a fill and books another under the cancel's ClOrdID. Neither was booked, and the session stopped.

**Cause.** That ClOrdID has only the session and the message number, and the decoder refused it.

**Fix.** `OrderIdentityTable` maps the last 131,072 IDs of replaces, cancels and deleted orders to their orders. For an older ID, the
[search of the event history](old-execution-booked-twice.md) finds the order by the venue's OrderID. Encoding the order in the ClOrdID was rejected: its 19 characters
cannot hold a 63-bit order ID and a number that is unique for each repeated cancel.

**Cost.** About 8 MiB of heap in a FIX group, and one table insert for each replace, cancel and deleted FIX order.
**Test.** `ExecutionByOrderTest.bustAndFillUnderGatewaysCancelIdAreBookedAndDelivered` and `ExecutionSearchTest.gatewaysCancelIdIsResolvedByTheOrderIdOfItsVenue`.
