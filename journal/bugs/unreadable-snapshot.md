# A read error on the latest snapshot stopped every start

**Found by:** independent testing of durability.

**Symptom:** With EIO on the latest state file, three starts failed although the previous snapshot was intact.

**Cause:** Only a wrong checksum or length counted as damage.

**Fix:** A failed read counts too. A failure to open, as for permissions or descriptors, still stops the start, because it must not delete
snapshots.

**Cost:** None.

**Test:** `UnreadableSnapshotTest`.
