# On the day of an upgrade, `drop-copy` printed another account's fills

**Found** by independent testing of upgrades. It showed fills of 107 for a position of 7, and exited with 0.

**Cause.** Events of version 2 have no account, and it printed every execution without one.

**Fix.** For a strategy with further accounts, such events are omitted and counted, and the command fails. The event store lacks their accounts, so only `audit export` can attribute them.

**Test.** `DropCopyTest.eventsFromBeforeVersion3AreOmittedAndReported`.
