# A small FIX gateway no longer started with the heap that the upgrade checklist names

**Found by:** rerunning the FIX fault scripts after other fixes.

**Symptom:** With 100,000 open orders and two FIX sessions, the estimate had grown from 399 MiB in 0.3.0 to 440 MiB. A gateway with 420 MiB was refused at its start.

**Cause:** The tables of version 4 added 40 MiB. A third of the FIX tables' share was only growth beyond a size that they never exceed.

**Fix:** Evicting tables and rings stop growing at their bound. The event store's two caches, on which no result depends, get at most 1/32 of the heap.

**Failed attempt:** A smaller page cache for every gateway saved 12 MiB, which the next fixes used up.

**Rejected:** Lowering the collector's reserve, and omitting rarely filled tables from the estimate. Both would permit an out-of-memory error.

**Cost:** Below 1,536 MiB of heap, random IDs and old retries miss those caches sooner. That was not measured.

**Test:** `HeapBudgetTest.smallFixGroupFitsTheHeapOfTheUpgradeChecklist`, `TableGrowthTest`.
