# Two quick takeovers extended a send deadline by a clock offset

**Found by.** Independent testing of replication: an order traded 11 s after its ack, with a deadline of 3 s.

**Cause.** A primary whose clock was 60 s ahead led for under a second. Its successor had no complete measurement of that epoch, and so corrected nothing.

**Fix.** A standby keeps its own clock's distance to the journal time for 3 s, which gives the offset to any primary.

**Cost.** None found.

**Test.** `ClockOffsetMeterTest`.

**Since version 5,** [another mechanism](../withheld-orders.md#deadlines-across-a-takeover-in-journal-time-version-5) replaces this measurement and its unit test. `StaleRequestScenarioTest` has the cases, which now pass.
