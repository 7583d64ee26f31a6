# A stalled archive volume stopped commits and catch-up

**Found by:** independent testing of durability.

**Symptom:** With a hung shared volume, commits stopped after about 26,000 orders. With a hung volume on the primary, a restarted standby
received no entry.

**Cause:** One thread wrote the archives, prepared the segments and read the journal for peers. Nothing watched it.

**Fix:** Archives have a thread of their own, whose stall is an alarm. Segments are kept until it has archived them. A stall of the storage
thread causes a handover.

**Cost:** One more thread. The data disk fills during a long stall. A start still waits for a volume that does not answer reads.

**Test:** `StalledArchiveTest` and `StageFaultsTest`.
