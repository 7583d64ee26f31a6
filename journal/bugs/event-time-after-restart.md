# Events from before a restart of the group had the time of the restart

**Found** by independent testing of the clients. `drop-copy` dated the last fill 11 to 22 s late, and a cache did so for every event that it received after the outage.

**Cause.** The new epoch's first batch had the journal time of the last earlier one, so the new offset covered both. A cache got only the current offset.

**Fix.** Journal time advances by at least 1 ns across a restart. From strategy protocol 4, a cache gets every recorded offset, as an observer key does. A restart by an earlier release still misdates its last batch.

**Test.** `DropCopyTest.lastFillBeforeARestartOfTheGroupKeepsItsTime`, `CacheRestartScenarioTest.eventFromBeforeAnOutageKeepsItsTime` and `python/tests/test_protocol_4.py`.
