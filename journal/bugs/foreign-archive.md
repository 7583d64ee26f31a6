# The audit read another group's archives

**Found by.** The fix of [the foreign snapshot](foreign-snapshot.md).

**Cause.** An archive's name and contents had only indexes, so a file that was copied into the wrong directory was replayed.

**Fix.** An archive ends with a skippable LZ4 frame that has its cluster and group. A reader refuses one that differs from the segments, or from the first archive.

**Cost.** 24 bytes for each archive. Those of earlier releases name no group, and are read as before.

**Test.** `SegmentRetentionTest.archivesOfAnotherGroupAreRefused`.
