# A working sell did not follow a rate rise after its band had fallen

**Found by.** Independent testing of the risk rules.

**Symptom.** A sell of 100 at 109 counted 11,220 at the rate 1.2, less than its own price, and an order over the limit was acked.

**Cause.** The revaluation took the current band top at the new rate. The order stores only the converted value of its highest top.

**Fix.** From version 4 a rise divides that value by the factor in force, which gives the top, and converts it again. After a fall of the rate that
quotient is too high, so it is capped by the symbol's highest top of the day. Without the cap, an oscillating rate would raise the value without
bound. The cost is that a sell from after a fall of the band can then count at the earlier top. A column with each order's own top would be exact, but
needs 8 bytes for each order and a write at admission; it was not built.

**Test.** `Version4CommandRulesTest.workingSellFollowsARateRiseAfterItsBandHasFallen` and `oscillatingRateDoesNotRaiseASellAboveTheHighestBandTop`.
