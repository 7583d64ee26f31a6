# `reconcile` refuses or misreads valid FIX records

Found by independent testing of the FIX connector.

**Symptom.** A price of 99.99945, a line feed in a Text, a message in XmlData and a correction to 0 each gave exit code 2. A constant Account made every fill a mismatch.
A fill under the ID of the gateway's own cancel gave false breaks.

**Cause.** The readers were stricter than `ReportDecoder`, took one line for one message, and lost the trading day of such an ID.

**Fix.** `FixLogParser` continues a message over lines and skips embedded ones. Prices are rounded half up, a correction to 0 is a bust, a constant Account is
not compared, and the ID of a cancel keeps its day. A bust in a TradeCaptureReport is read as the gateway books it.

**Cost.** None measured.

**Test.** `FixLogReconciliationTest`.
