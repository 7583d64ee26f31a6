# An unsolicited cancel confirmed a number that the venue had not read

**Found by:** independent testing of the FIX session layer.

**Symptom:** The venue's correct ResendRequest became `VENUE_STATE_LOST`, and the resync lost a fill.

**Cause:** Any cancel report with two IDs counted as the answer to the pending cancel.

**Fix:** It answers that cancel only if it has the cancel's ClOrdID.

**Cost:** None.

**Test:** `OrderStateCheckTest.unsolicitedCancelDoesNotConfirmTheSlotOfAnUnreadCancel`.
