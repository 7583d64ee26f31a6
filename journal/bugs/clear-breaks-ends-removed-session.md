# `clear-breaks` ends every removed session that is down

Found by a review of the project's history.

**Symptom.** Acknowledging any alarm during a venue's outage deleted that venue's removed sessions for good. A later bust changed no position and raised no alarm.

**Cause.** `clear-breaks` was the only way to end a session that its venue had closed, and it names no session.

**Fix.** With `Rule.EXPLICIT_END_OF_RETIRED_SESSION`, only `session detach --venue` ends such a session, and only while the venue's other sessions are up. So neither the detach
of a dead venue nor its repetition ends one.

**Cost.** A procedure that used `clear-breaks` for this needs the other command. **Test.** `TopologyRemovalTest.retiredSessionThatIsDownOutlastsClearedAlarmsAndEndsWithADetach`.
