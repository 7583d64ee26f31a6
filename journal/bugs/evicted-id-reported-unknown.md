# A cancel of an evicted replace ID reported a working order as unknown

**Found by.** A review of the manual.

**Symptom.** With a full table of replace IDs, a cancel got `UNKNOWN_ORDER`, from which a strategy concludes that its order has ended.

**Cause.** The engine could not tell an evicted ID from that of a finished order.

**Fix.** From version 4 it keeps the range of each strategy's evicted IDs, and denies an unknown target in that range with `TARGET_ID_EVICTED`.

**What remains.** The cancel is still denied, and a finished order's ID in that range gets the new reason too.

**Rejected, on reading.** Denying the replace that would evict: a denied replace's ID is a valid target too, and would have no row either. It would also
stop every quote from moving, which is what [eviction](../replace-chains.md) was built to end. A search of the event history is exact, but would make each
cancel in that range wait for a disk read.

**Test.** `Version4LimitRulesTest.cancelOfAnEvictedIdDoesNotReportItsOrderAsUnknown`.
