# A strict venue could not pass a skipped number above 10,000

**Found by:** a review of the FIX adapter.

**Symptom:** Every number above `max_gap_fill_number` was skipped with a PossDup Heartbeat. A venue that accepts only GapFills in a resend would have kept the session down until the operator raised that key.

**Cause:** A [workaround for QuickFIX/J](../fix-adapter.md#gapfills-slow-quickfixj) applied to every venue, and to a single skip too.

**Fix:** High numbers get GapFills within a budget: by default, a sum of 1,000,000 each second. Beyond it they get Heartbeats, until the venue rejects the first, requests its number again, or ends two
connections before confirming it. The adapter then writes only GapFills. A venue that has confirmed one is not tested again.

GapFills alone were rejected by the earlier measurement: a wait of 33.5 s against 4.6 s.

**Cost:** A strict venue causes one `MALFORMED_ENTRY` alarm or two reconnections in each gateway process. Two unrelated disconnections during a process's first Heartbeat skips leave a QuickFIX/J venue with slow recoveries.

**Test:** `SkipSelectorTest`, and `MessageEncoderTest.highNumberIsSkippedWithAGapFillByDefault`.
