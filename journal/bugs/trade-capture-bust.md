# A bust in a TradeCaptureReport was ignored

**Found by:** independent testing of the FIX connector.

**Symptom:** The position kept the fill, with no alarm.

**Cause:** The message type was not decoded.

**Fix:** ExecType Trade Cancel is booked as a bust of ExecRefID, or else ExecID. Trade Correct is a break.

**Cost:** None.

**Test:** `OrderStateDecodingTest.tradeCaptureReportMayBustAFill`.
