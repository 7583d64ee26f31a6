# A successful cancel was reported as rejected

**Found by:** a scripted venue that confirms a cancel under the order's ClOrdID, without OrigClOrdID.

**Symptom:** The strategy got `CANCELED` with `VENUE_UNSOLICITED`, and seconds later `CANCEL_REJECTED`.

**Cause:** Only a report with the cancel's own ClOrdID answered it, so the cancel timed out.

**Fix:** If a day order is canceled without a stated cause while its cancel has a slot, the event has the cancel's reason, and that cancel's timeout has no event.

**Rejected:** Treating the report as the cancel's answer. An unsolicited cancel looks the same, and must not [confirm the slot](unsolicited-cancel-confirms-slot.md). If the
two have crossed, the venue's reject still arrives, and the strategy still gets it.

**Test:** `OrderStateCheckTest.cancelThatIsConfirmedUnderTheOrdersIdIsNotRejectedLater`, `cancelThatCrossedTheVenuesOwnStillGetsItsReject`.
