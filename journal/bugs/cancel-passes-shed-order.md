# A cancel passed a shed order

**Found** by independent checking of clients' records. A cancel that named a shed replace's ID got a final `UNKNOWN_ORDER` before the order had an outcome, and the next instance's retry of the order traded. Reading showed two siblings: a cancel with a non-consecutive ID, and a cancel-all.

**Cause.** The Java client tracked only shed orders, not their replaces. The gateway knows only a run's last ID, so it lets a cancel of another shed ID overtake the run. A cancel-all did not queue the open run.

**Fix.** Every shed ID is tracked. A cancel-all follows the open run. In the gateway, a cancel does not overtake if it names an ID from the first one that the client skipped up to the end of an unjournaled run. The run's own range would be too wide: it also covers working orders, whose cancels must overtake.

**Failed attempt.** The client held such a cancel until the run was answered. That also held the cancels behind it, and simulator seed 2 failed with `SLOW_CANCEL`.

**Test.** `ShedOrderingTest` and `ShedRunOrderTest`.
