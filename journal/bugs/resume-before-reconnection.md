# `resume --venue` reported success before a direct cancel had become a kill

**Found by.** Independent testing of the operator's tools.

**Symptom.** The command exited with 0, and the venue was killed at the reconnection.

**Cause.** A group learns of a direct cancel from the venue, so there was no halt to end yet.

**Fix.** While a session of the venue is down, the command warns, and exits with 3 if a group had no halt. Remembering the `resume` was rejected,
because it could undo a later kill.

**Test.** `GroupOutageCommandsTest.resumeOfADisconnectedVenueDoesNotReportSuccess`.
