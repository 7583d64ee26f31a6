# 12,000 chosen order IDs exhausted the heap of every replica

**Found by:** independent testing of replication and storage.

**Symptom:** IDs whose hashes share their top bits stopped all three replicas, and again at each replay.

**Cause:** A memtable's slots followed the unkeyed hash without wrapping around, so 256 such IDs filled it, and each rotation allocated 32
MiB. The capacity check saw a nearly empty table.

**Fix:** A slot depends on a random seed, and a table is full only by count. The flush sorts the hashes in bounded steps. A run's search
bisects after four reads. The capacity check also covers the rotation at the end of a merge range. The stored hash is unchanged.

**Rejected:** A keyed `IdHash`: released runs store the hash, so used IDs would look new.

**Cost:** A sort buffer of 12 MiB, and the sort on the event file thread.

**Test:** `IndexMemoryTest`.
