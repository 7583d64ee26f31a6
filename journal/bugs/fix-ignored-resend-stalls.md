# A venue that ignored a resent message stalled the session

**Found by:** independent testing of the FIX session layer.

**Symptom:** The venue ignored a message and its resent copy. Every later request, cancels included, waited behind that gap, without an alarm.

**Cause:** The venue requests a gap once for each connection, and its Heartbeats kept the connection alive.

**Fix:** A Heartbeat that arrives after 5 s without a confirmation of the outstanding resend ends the connection. The venue requests the gap again on the next.

**An incomplete first fix:** Independent testing found that a venue with other traffic sends no Heartbeat. A new report now counts too: `FailedLogonTest.venueThatIgnoresAResendAndSendsOnlyFillsGetsANewConnection`.

**Cost:** The requests wait those 5 s. Needs version 4. **Test:** `SequenceRecoveryTest.venueThatIgnoresAResentMessageGetsANewConnection`.
