# Refused logons made a session drop its valid numbers

**Found by:** independent testing of the FIX connector.

**Symptom:** A venue that gives every refusal MsgSeqNum 1 refused logons for a second. The idle session restarted at 1, got "too low, expecting 29", and had a false break until a resync.

**Cause:** The old numbers returned only if a Logout's own number continued them.

**Fix:** They also return if the venue expects one of their unconfirmed slots, or refuses the new numbering with number 1 and no expected number. In that last case the two numberings alternate until one is accepted.

**Cost:** None measured. **Test:** `SequenceRecoveryTest.oldNumbersReturnIfEveryRefusalHasNumberOne`.
