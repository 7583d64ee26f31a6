# One long or garbled message blocked a session for good

**Found by:** independent testing of the FIX connector.

**Symptom:** After a valid message above 128 KiB, or one with a wrong CheckSum, the session logged on without end. No fill was booked and no cancel sent.

**Cause:** The message was garbled at every resend, and its number was never consumed. A report with a long value, a long group or raw data was a venue break.

**Fix:** An oversized body is [filtered](fix-oversized-execution.md) while it is read. A number that is garbled on three connections is consumed, which is a break only if the type can affect an order.
The field parser cuts long values, and skips raw data and repeated tags.

**Cost:** A garbled message costs three reconnections, and its skip needs version 4. One without a readable MsgSeqNum [needs a resync](fix-garbled-number.md).

**Test:** `LongMessageDecodingTest` and `SequenceRecoveryTest.messageThatIsGarbledOnThreeConnectionsIsSkipped`.
