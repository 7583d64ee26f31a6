# A cold start, a detach or a break blocked the daily reset for good

**Found by:** independent testing of power losses, and of the FIX connector.

**Symptom:** With `sequence_reset = "logon"` and a venue that requires the flag, no Logon had it. `session resync` reported success and changed nothing.

**Cause:** The reset waited for a state that only a logon could end.

**Fix:** After a cold start, the flag is sent if the refusal's number is within 8 of the expected one or of 1, or after `accept-journal`. A reset would destroy the evidence of
a longer lost history. In the other cases `session resync` resets the numbers. Without a break or such a refusal, it says that nothing has changed, and exits with 1 if a session is down.

**Cost:** A lost history of fewer than 8 messages, on a day whose logon is also refused, is not detected. The reset raises its alarm. Needs version 4.

**Test:** `SequenceRecoveryTest.venueThatInsistsOnTheFlagGetsItAfterAColdStart` and `detachedSessionWhoseVenueInsistsOnTheFlagGetsItAtAResync`.
