# A deposed primary's delayed reset discarded unread reports

**Found by:** the seeded simulator, in about 1 of 1,000 FIX seeds.

**Symptom:** With `sequence_reset = "logon"`, the venue read the old primary's Logon with ResetSeqNumFlag after the successor had traded. The session stayed down with a break, its orders could not be canceled, and an unread fill was missing.

**Cause:** Nothing fences that Logon, and the reset empties the venue's store. Only `session resync` logged on again, and it recovered no fill of an order that had ended.

**Fix:** The journal shows whether such a Logon was unanswered when its connection ended. A rewind within the next 3 minutes starts the resync by itself: the session resets, cancels its orders,
and books their fills from CumQty, with [a status request](cancel-answer-without-cumqty.md) if necessary. The break stays until the operator's resync.

Preventing the reset was rejected: the successor could not trade until the Logon's SendingTime had expired, for 2 minutes.

**Remaining:** A bust or correction among the unread reports is [lost as at any reset](fix-reset-discards-reports.md).

**Cost:** The session's resting orders are canceled before an operator has looked. Needs version 4.

**Test:** `FixScenarioTest.delayedResetLosesNoReport` and `DelayedResetTest`.
