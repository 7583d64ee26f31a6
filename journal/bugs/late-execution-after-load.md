# A late execution that a loaded position included was counted twice

**Found by.** A review of the runbooks.

**Symptom.** A buy of 10 filled, the next day's file said 6, and the venue then reported a bust of 4. The position became 2.

**Cause.** A file does not say which executions it includes, and every execution was added to the position.

**No exact rule exists.** A file of 6 and a bust of 4 are the same inputs if the file has the bust, which makes the position 6, and if it has a
sale of 4 outside the gateway, which makes it 2.

**Fix.** From version 4, the limits hold for both. A group records the last day that any load has covered. Each later execution of such a day, also a
transferred one, is reserved as a working quantity, so that the range of the position covers the file plus every subset of those executions. The position
limits, the open notional, reduce-only mode and the allocations already count working quantities, so the order path is unchanged. The rule does not depend on what
the load changed: a bust and its replacement outside the gateway change nothing, and a `per-venue` member does not see its home group's rows.

The position that is shown must be one number. It adds the late executions, unless they sum to exactly the change of the latest loads. A move is
refused while its account has a position in doubt, because it copies only that number.

**Failed attempts.** The first fix had only that choice of a number, and the limits trusted it. It skipped a bust that equalled an unrelated change, and an
order could then exceed a limit that 0.3.0 had enforced. Independent testing also showed that it lost the reversal when the account moved, and that a morning's load
replaced the change of the evening's. It also ignored a bust in a day that was reopened after its closing load.
The first version of the reservation missed a detached order's fill in such a day, and reserved both parts of a correction, so a corrected price blocked both sides.
It also missed a load before the activation, and let the bust of a reopened day's new fill explain the load's change.

**Cost.** Until `clear-breaks` or the next load, a late bust frees no headroom. A transferred execution has no date, so it is in doubt if its holder has
ever had a load, or was added later. A transferred correction arrives as a bust and a fill, and both are reserved. The table takes about 1 MB of heap.

**What remains.** The number that is shown can be wrong until the operator has answered the alarm.

**An upgraded group that never had a load** also reserves a late execution of a day that had closed at the activation. Independent testing suspected it, and `AssumedLoadTest`
confirms it; a group that started with version 4 reserves nothing. It stays, because a state of version 3 has no evidence of a load: its applied commands have
a hash and no type, the staged rows are erased, and no column can be added while a replica of 0.3.0 compares digests. The only other choice is to assume no load. That was the earlier behaviour, with which
`DoubtfulPositionTest.loadOfVersion3PutsABustAfterTheActivationInDoubt` fails and an order can exceed a limit.

**A day that was reopened before the activation** did not count as loaded. Independent testing of upgrades showed a position of -100 instead of 0, without an alarm, and a buy of 200 acked under a limit of 100.
The activation now finds that command among the last 4,096 by its fingerprint, which it can compute because a reopen has no rows. `AssumedLoadTest` shows it.

**Rejected, on reading.** Absorbing every execution up to the size of the change skips busts at a firm whose files always differ. Refusing a load while a
session is down leaves the other venues trading on old positions. The execution's time does not show whether the file's author knew of it.

**Test.** `DoubtfulPositionTest` for the limits, and `LateExecutionTest` for the number.
