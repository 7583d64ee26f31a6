# A backward step of the primary's clock just before a takeover ended queued requests

**Found by.** Independent testing of replication. The primary's clock stepped back by 120 s, and the primary was killed 0.4 s later. An order with a deadline of 60 s was canceled unsent within 8 s.

**Cause.** The primary journals its step, which shifts the deadlines. A standby's offset is the minimum of two windows of a second, which still held a sample from before
the step. So the successor journaled no offset, and compared the shifted deadlines with its own clock.

**Fix.** When a batch shows that the primary's clock has stepped back, the standby raises both minima by that step.

**Rejected by reasoning.** Keeping the minima relative to the journal time would cover forward steps too. But after a suspension of all three replicas, it would take the suspension
for an offset, and extend the deadlines.

**Cost.** None found.

**Test.** `StaleRequestScenarioTest.backwardStepOfThePrimaryClockJustBeforeATakeoverEndsNoRequest` and `ClockOffsetMeterTest`.

**Since version 5,** [another mechanism](../withheld-orders.md#deadlines-across-a-takeover-in-journal-time-version-5) replaces this measurement and its unit test. `StaleRequestScenarioTest` has the cases, which now pass.
