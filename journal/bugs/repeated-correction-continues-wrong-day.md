# A repeated date correction continued the day before the wrong date

**Found by.** The simulator's procedure runs.

**Cause.** A restore remembers the day that preceded the open one. The fastest session decided that, although it may have had no order on the wrong date.

**Fix.** A slower session's day between the two replaces it.

**Still open.** A wrong date without any order ([the argument](../inherent-limits.md)).

**Cost.** None.

**Test.** `RepeatedCommandsTest.correctionContinuesTheWrongDateThatOnlyASlowerSessionShows`.
