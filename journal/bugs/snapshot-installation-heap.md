# A snapshot's installation needed more heap than the gateway stated

**Found by:** independent testing of replication and storage.

**Symptom:** With 16 MiB above the stated need, a standby exited when it installed a snapshot.

**Cause:** The closed event store stayed reachable from several stages while its successor was allocated.

**Fix:** Closing a store releases its large buffers, so no holder of a reference matters.

**Cost:** None.

**Test:** `IndexMemoryTest.closedStoreRetainsNoLargeBuffer`.
