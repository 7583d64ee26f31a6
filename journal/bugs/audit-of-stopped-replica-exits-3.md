# The audit of a cleanly stopped replica exited with 3

**Found by.** Independent testing of [the exit code for omitted entries](audit-ends-at-outdated-commit-position.md), whose regression it was. After `day close` and a clean stop of all gateways,
`reconcile` of one replica called its result incomplete in 6 of 11 stops.

**Cause.** The primary hands over during the shutdown, and its successor appends an epoch start that never commits. Every omitted entry counted as a possible part of the result.

**Fix.** If the day is closed and the omitted entries only start epochs, the result is complete. `KNOWN_COMMITTED` stays false.

**Test.** `DataOptionsTest.uncommittedEpochStartAloneLeavesAClosedDayComplete`.
