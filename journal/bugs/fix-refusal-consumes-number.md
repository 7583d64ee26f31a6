# A refused logon made the gateway skip a report

**Found by:** independent testing of the FIX connector, by reading.

**Symptom:** A venue refused a logon with a Logout that had its next number, and did not consume it. A report with that number was then never requested. A Logon reply with it was a venue break.

**Cause:** The gateway consumed the number of every Logout.

**Fix:** A Logout that refuses a logon consumes none. If the venue has consumed it, the next Logon shows a gap, which the venue fills.

**Cost:** One ResendRequest in a recovery that follows refusals. Needs version 4.

**Test:** `FailedLogonTest.reportWithTheNumberOfARefusalIsRequested` and `logonReplyWithTheNumberOfARefusalOpensTheSession`.
