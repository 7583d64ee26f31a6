# A snapshot's copy from a stalled disk never ended

**Found by:** independent testing of replication and storage.

**Symptom:** A restarted replica stayed at 162 of 214,843 bytes, and the group committed nothing for 40 s.

**Cause:** The source's heartbeats kept the connection open, the transfer had no timeout, and the choice of the source ignored its health.

**Fix:** An unhealthy standby is not preferred. A snapshot's transfer and a recovery's copy of the journal restart from the other peer after
2 s without data. Each expiry doubles that timeout, so a slow source still completes.

**Cost:** A source that pauses for over 2 s repeats its transfer.

**Test:** `StalledDiskTest`.
