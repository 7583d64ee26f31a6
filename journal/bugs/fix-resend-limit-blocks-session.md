# A venue's limit on resends blocked its session

**Found by:** comparing the adapter with venues' rules.

**Symptom:** A venue rejected each ResendRequest for over 2,500 messages. No fill was booked, `kill` failed, and `session resync` had no break to end.

**Cause:** Every repetition had the same range, and the Reject was above the gap, where the state machine ignores it.

**Fix:** The adapter [shortens the range](../fix-resend-requests.md) after a Reject, a Logout or a timeout. If the venue refuses even one message, that is a venue break,
and `session resync` skips the gap. [Cancels](fix-cancel-waits-for-recovery.md) no longer depend on any of this.

**Test:** `ResendRequestTest`, `ResendRangeTest.refusedGapIsABreakThatOnlyAResyncSkips`, `FixRecoveryScenarioTest`.
