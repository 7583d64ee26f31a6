# A running `symbols feed` ignored an added group

**Found by.** Independent testing of the fixes to commands and limits.

**Symptom.** The new group's bands never moved, and the feed printed nothing. The fix in [feed-waits-for-down-group.md](feed-waits-for-down-group.md)
had introduced it; no release had it.

**Cause.** The feed compared the journaled groups with its file only before the first update.

**Fix.** It compares them before each update, and exits with 1. That costs a status request for each update and group.

**Test.** `GroupOutageCommandsTest.runningFeedFailsOnceItsFileOmitsAGroup`.
