# The gateway's cancels reused ClOrdIDs after a reset within a day

**Found by:** an independent test of the fixes to sequence resets.

**Symptom:** 31 of a kill's 40 cancels had the ClOrdID of an earlier cancel of that day.

**Cause:** The ID consisted of the session and the MsgSeqNum, which restarts.

**Fix:** It also counts the resets that have followed a request of their day.

**Cost:** None. Needs version 4.

**Test:** `SequenceRecoveryTest.cancelAfterAResetWithinADayHasAnotherId`.
