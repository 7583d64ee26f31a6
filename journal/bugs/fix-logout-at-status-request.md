# A venue that logs out at an OrderStatusRequest got it at every logon

**Found by:** independent testing of the FIX connector, by reading.

**Symptom:** A detached session logged on and was logged out without end, 60 times in the test's 12 s.

**Cause:** Each recovery made the unanswered request due again, and restarted its timeout. A resend repeated it too.

**Fix:** A resend gap-fills an earlier connection's status requests. After three connections in a row have ended with one unanswered, the session omits them, and they expire as if the venue had ignored them.

**Cost:** Three logouts. Three other disconnections at such moments leave those orders to the operator too.

**Test:** `FailedLogonTest.venueThatLogsOutAtAStatusRequestStopsGettingIt`.
