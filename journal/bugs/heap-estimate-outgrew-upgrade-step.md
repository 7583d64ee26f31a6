# A small FIX gateway no longer started with the heap that the upgrade checklist names

**Found by:** rerunning the FIX fault scripts after other fixes.

**Symptom:** With 100,000 open orders and one FIX session, the estimate had grown from 398 MiB in 0.3.0 to 438 MiB. A gateway with 420 MiB was refused at its start.

**Cause:** The tables of version 4 added 40 MiB. A third of the FIX tables' share was only growth beyond a size that they never exceed.

**Fix:** Evicting tables and rings stop growing at their bound. The event store caches 1,024 pages from the disk instead of 4,096.

**Rejected:** Lowering the collector's reserve, and omitting rarely filled tables from the estimate. Both would permit an out-of-memory error.

**Cost:** Retries of old IDs miss the store's cache more often, and then read through the kernel's. That was not measured.

**Test:** `HeapBudgetTest.smallFixGroupFitsTheHeapOfTheUpgradeChecklist`, `TableGrowthTest`.
