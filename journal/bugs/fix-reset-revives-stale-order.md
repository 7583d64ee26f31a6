# A venue's reset could make a stale order valid again

**Found by:** a review of the FIX session layer.

**Symptom:** An order ended as unsent after a takeover, and was still in the deposed primary's socket. After the venue's own reset, the new numbering reached the order's number, which the venue would then accept.

**Cause:** Only the gateway's own daily reset waited until such a message is too old for its SendingTime.

**Fix:** The session records the slots of earlier connections that the venue requests again, or that are unconfirmed at a reset, if they have an order or a replace.
For 3 minutes, a new numbering skips them with one gap fill that starts a number below them, so the venue never expects one of them.

**Rejected:** Delaying the logon stops the session for up to 3 minutes. A gap fill for each number lets the venue expect each of them in turn.

**Cost:** One comparison for each slot. The fix relies on the venue's check of SendingTime, as the daily reset does. Needs version 4.

**Test:** `SequenceRecoveryTest.scheduledResetDoesNotOpenTheNumberOfAnOrderThatEndedUnsent` and `newNumberingSkipsTheOrdersOfAnEarlierConnection`, and `MessageEncoderTest.gapFillOfARangeStatesItsEnd`.
