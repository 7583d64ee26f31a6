# A cancel passed a shed order

**Found** by independent checking of clients' records. A cancel that named a shed replace's ID got a final `UNKNOWN_ORDER` before the order had an outcome, and the next instance's retry of the order traded. Reading showed two siblings: a cancel with a non-consecutive ID, and a cancel-all.

**Cause.** The Java client tracked only shed orders, not their replaces. The gateway knows only a run's last ID, so it lets a cancel of another shed ID overtake the run. A cancel-all did not queue the open run.

**Fix.** Every shed ID is tracked. An amendment that cannot be shed is not sent until its target's run is answered, which delays the requests behind it by one round trip. A cancel-all follows the open run. Holding cancels in the gateway was rejected: a run's range also covers working orders, whose cancels must overtake.

**Test.** `ShedOrderingTest`.
