# An order that the venue accepted after calling it unknown rested without exposure

**Found by:** a review of the documents.

**Symptom:** The strategy had `CANCELED`, and the break left the cancel to the operator.

**Cause:** The deleted order had nothing to reserve or cancel.

**Fix:** `ReopenedOrders` reserves its LeavesQty and cancels it, and `kill` counts it.

**Cost:** It needs the order among the group's last 131,072 ClOrdIDs.

**Test:** `OrderStateCheckTest.orderThatTheVenueAcceptsAfterItCalledItUnknownIsReservedAndCanceled`.
