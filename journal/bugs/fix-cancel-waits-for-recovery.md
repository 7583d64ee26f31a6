# A kill waited for the end of a recovery

**Found by:** the faults of [long](fix-large-resend-stalls.md) and [refused](fix-resend-limit-blocks-session.md) resends, during which orders worked and `kill` failed.

**Cause:** Requests got slots only while the session was open, which needs the inbound gap closed.

**Fix:** Once a recovery has lasted 0.2 s, each timer entry gives slots to the requests up to the last waiting cancel. Two other waits had to end too. A resend that was
[deferred](fix-resend-after-hidden-crash.md) until the gap closes now starts, because the venue reads nothing behind it. And a Heartbeat above the gap confirms slots
while requests wait, because a throttle's window holds only a quarter of a second.

**Why it is safe:** An order still gets one slot, and a cancel a later one than its order. The cancel's answer is applied in sequence, after every report of the gap, so
"unknown order" still proves an order unsent, and the exposure stays reserved until then. Heartbeats above the gap start no report timeout, because those run only in an open session.

| Rejected | Why |
|---|---|
| Letting cancels overtake the waiting orders | Slots would no longer follow request numbers, on which the proof that a request is unsent rests |
| Sending at the Logon reply | Every takeover would write requests just before the venue's ResendRequest, and `possible_duplicates = "gap-fill"` would cancel those orders |

**Cost:** A cancel waits up to 0.4 s after the Logon reply. The orders before it can no longer end locally or move to a spare. Its `CANCELED` still follows the recovery.

**Remaining:** Cancels wait during a restore, and after a cold start behind an order that the lost part of the journal may have sent.

**Test:** `RecoveryCancelTest`, `FixRecoveryScenarioTest`.
