# A recovery that never ended was no outage

**Found by:** independent testing of the FIX connector, by reading.

**Symptom:** A venue answered the Logon, sent Heartbeats and ignored the ResendRequest. The session sent no order, and had no `SESSION_DOWN`.

**Cause:** Only a session without a Logon reply counted as down.

**Fix:** A session is down if it is not open 5 s after an outage's first Logon reply, however often it has reconnected since. The recovery continues.

**Cost:** New orders are denied during the rest of a recovery of over 5 s. Needs version 4.

**Test:** `FailedLogonTest.recoveryThatDoesNotEndIsAnOutage`.
