# A message with a garbled MsgSeqNum kept its session down for good

**Found by:** a review of the fix for [unreadable messages](fix-unreadable-message.md).

**Symptom:** The session requested the same number on every connection, and no command changed that.

**Cause:** Only garbled input that showed the expected number counted toward its skip.

**Fix:** Any other garbled input counts while a resend is outstanding. The third is a venue break that names the number. `session resync` skips it, raises `RECONCILIATION_NEEDED`, and recovers the open orders' fills from their CumQty.

The skip is not automatic. A venue that writes junk after each Logon looks the same, and automatic skips would discard all of its intact reports, one by one.

**Cost:** One resync for each such message. Needs version 4.

**Test:** `SequenceRecoveryTest.messageWithoutAReadableNumberIsPassedAtAResync` and `messageWithoutAReadableNumberIsABreakAndAwaitsTheResync`.
