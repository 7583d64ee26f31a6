# A removed FIX session books no bust after a rolling restart

Found by independent testing of the FIX session layer.

**Symptom.** `config apply` removed a session, and the gateways restarted one at a time. The session never logged on again, so a bust was not booked and an order over the position limit was acked.

**Cause.** The removal deleted the only copy of the CompID, in `cluster.toml`.

**Fix.** At each start, a gateway saves the configuration of each FIX session in its data directory, and serves removed sessions from there (`SavedSessions`).
Journaling the CompID was rejected: the logon also needs the venue's table, credentials and certificates, and a change of venue removes those too.

**A failed first attempt.** Independent testing of the fix gave a removed session's CompID to a new session, and the removed one held the venue's only logon. Such a file is now ignored.

**Remaining.** A replica with a new disk lacks the file, and hands over to one that has it. A session that was removed before the upgrade has no file.

**Cost.** One synced file at a start with a changed configuration, and a hard link for each FIX session. A copy for each had written 52 MB with 512 sessions. **Test.** `SavedSessionsTest`.
