# A working sell did not follow a rate rise after its band had fallen

**Found by.** Independent testing of the risk rules.

**Symptom.** A sell of 100 at 109 counted 11,220 at the rate 1.2, less than its own price, and an order over the limit was acked.

**Cause.** The revaluation took the current band top at the new rate. The order stores only the converted value of its highest top.

**Fix.** From version 4, a sell whose value differs from its highest band top also stores that top, and a rise of the factor converts it again. A sell that works at the activation
keeps its value, and starts from the current top or its own price, whichever is higher.

**Failed attempts.** The first fix divided the value by the factor in force. After a fall of the rate that quotient was too high, and a sell counted at a top from before
its admission. Independent testing found the same error in an activation that used the quotient. A 64-bit column raised the heap estimate for 40 FIX sessions to 1,681 MiB, above the default of 1,664.

**Cost.** No heap: the column has 44 bits, for which an order's bulk cancel number was narrowed to 38 bits, or 2.7e11 cancel-alls of one strategy. A top above 1.7e9
falls back to the quotient. A sell of a symbol with a multiplier or a currency writes its extension row at admission.

**Test.** `SellBandTopTest`, `Version4CommandRulesTest.workingSellFollowsARateRiseAfterItsBandHasFallen` and `oscillatingRateDoesNotRaiseASellAboveTheHighestBandTop`.
