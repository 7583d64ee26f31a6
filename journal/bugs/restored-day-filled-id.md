# On the day after a restore, a filled ID "was not used"

**Found** by independent testing of the operator's tools. The retry of an order that had filled in the lost history traded again.

**Cause.** `RetryDayCheck` looked for an ack or a denial. A restore recovers only the fills.

**Fix.** Any event with the ID shows its use. So does a `PREVIOUS_DAY` execution in a restored group's current day, which is how a slower session's
fill is booked. In a restored group, an ID without events is reported as possibly lost, not as unused.

**Test.** The end of `BackupTest`.
