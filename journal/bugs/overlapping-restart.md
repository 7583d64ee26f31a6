# A restart that overlapped the old process lost its sync marker

**Found by:** independent testing of durability.

**Symptom:** The new process held the data directory but stayed `RECOVERING` while a peer was down.

**Cause:** It tried the sync marker's lock once, before the directory's lock, and the old process exited in between.

**Fix:** It takes the directory's lock first, and then waits up to a second for the sync marker's.

**Cost:** None.

**Test:** `SyncMarkerTest.startFailsWhileThePreviousProcessHoldsTheDataDirectory`.
