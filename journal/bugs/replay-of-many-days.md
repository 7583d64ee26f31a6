# A replay of 60 quiet days exhausted the heap

**Found by:** independent testing of replication and storage.

**Symptom:** After 60 days with one order each, two or three gateways exited at every start.

**Cause:** Each new day rotated the memtable, and a replay outran the flushes.

**Fix:** A new day clears the active memtable in place.

**Cost:** The event stage clears 32 MiB once a day.

**Test:** `IndexMemoryTest.daysWithFewEntriesAllocateNoMemtable`.
