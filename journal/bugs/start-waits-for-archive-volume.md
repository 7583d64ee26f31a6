# A gateway did not start while its archive volume hung

**Found by.** The fix of [the stalled archive volume](stalled-archive-volume.md).

**Cause.** The starting thread created the archive directory, and read its free space.

**Fix.** Another thread opens the directory, and the start waits for it for one second. After that only the archive thread waits, which raises its alarm.

**Cost.** An unusable directory that answers after that second stops the running replica, instead of its start.

**Test.** `StalledArchiveTest.startDoesNotQueryTheArchiveVolume` and `BackgroundCreationTest`.
