# Refused logons made a later restore skip a bust

**Found by:** independent testing of restores.

**Symptom:** A venue refused two Logons with MsgSeqNum 1 after the close, and then accepted the old numbering. A restore from that evening's backup skipped a bust that followed the nightly reset: position 205 instead of 105.

**Cause:** The return to the previous numbering dropped the hash of its first report, by which a restore's replay recognizes a reset.

**Fix:** The hash is saved and restored with the previous numbers.

**Cost:** One word for each session. **Test:** `RestoreAfterRefusalsTest`, which failed without the fix.
