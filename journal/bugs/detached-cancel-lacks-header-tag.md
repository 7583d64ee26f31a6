# The cancel of a detached or reopened order lacked its header tags

**Found by:** independent testing of the FIX connector.

**Symptom:** With `trader_tag = 50`, a venue that keys orders by SenderSubID called a detached order unknown. The gateway released its exposure, and 200 worked against a limit of 100.

**Cause:** An order's instructions were deleted with its row.

**Fix:** A detached order's row keeps them, and so does the identity of each of the last 131,072 deleted orders, for one that works again after its end. Cancels and status requests carry them.

A restore takes them from the order's resent acceptance, if the venue echoes them in the header, such as SenderSubID in TargetSubID
(`LostFixOrderTest.cancelOfALostOrderHasTheTagsThatItsAcceptanceEchoes`). That adds a byte, and the tags, to the entry of a resent acceptance.

An older order that a bust or a correction reopens takes them from that report's echo in the same way, since the event store has none (`OrderInstructionsTest.cancelOfASearchedOrderHasTheTagsThatItsBustEchoes`).
The entry keeps its maximum length, so such a report's text is shortened by the tags. A search also erased the tags of an order whose identity was still known (`searchKeepsTheInstructionsOfARecentOrder`).

**Remaining:** If the venue does not echo them, such an order has no known tags.

**Cost:** One row of instructions for each such order that has any; the heap estimate with FIX grows by about 11 MiB. Needs version 4. **Test:** `OrderInstructionsTest.cancelOfADeletedOrderHasItsInstructions`.
