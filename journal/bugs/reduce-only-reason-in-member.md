# A member group denied with `POSITION_LIMIT` for reduce-only mode

**Found by.** Independent testing of the promises under load.

**Symptom.** In `per-venue`, `--reduce-only true` had reached only the home group. A member denied an order with `POSITION_LIMIT` and a limit of 0.

**Cause.** The member took the limit from the home group's answer, and the reason from its own copy of the mode.

**Fix.** From version 4, a notice of the mode precedes that answer. It is an `OPEN_NOTIONAL` message without a limit and with a term of -1, because groups activate
a version separately, and an older member rejects a new kind of message.

**Rejected, on reading.** Taking every unexpected limit of 0 for the mode would misname a position limit that has been cut to 0.

**Cost.** One more message for each demand that reduce-only mode leaves unmet.

**Test.** `ReduceOnlyNoticeTest`.
