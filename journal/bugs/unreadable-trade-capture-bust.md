# An unreadable TradeCaptureReport dropped its bust silently

**Found by:** independent testing of the FIX connector.

**Symptom:** An oversized TradeCaptureReport with ExecType Trade Cancel left a position of 100 instead of 0, without a break or an alarm. A garbled one raised only `MALFORMED_ENTRY`.

**Cause:** The list of types that can affect an order had only one-character types.

**Fix:** An unreadable TradeCaptureReport is a venue break, as an unreadable ExecutionReport is, unless its ExecType shows a new trade.

**Cost:** None. **Test:** `LongMessageDecodingTest.unreadableTradeCaptureReportIsIgnoredOnlyIfItShowsANewTrade`.
