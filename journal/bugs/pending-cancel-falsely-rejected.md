# A slow cancel that succeeded was reported as rejected

**Found by:** independent testing of the FIX connector.

**Symptom:** The strategy got `CANCEL_REJECTED`, then `CANCELED` with `VENUE_UNSOLICITED`.

**Cause:** Pending Cancel was ignored, the cancel was repeated, and the repetition's reject was matched by OrigClOrdID alone.

**Fix:** A reject is matched by the cancel's own ClOrdID. A repetition's "already pending" answers nothing, and Pending Cancel postpones the
repetition.

**Cost:** None.

**Test:** `PersistentCancelTest.rejectOfARepetitionDoesNotAnswerThePendingOriginal`.
