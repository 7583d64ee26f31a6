# A removed group's session booked its fills again in another group

**Found by.** Independent testing of the operator's tools.

**Symptom.** A position of 100 became 200.

**Cause.** `config apply` knew only the sessions of the file's groups.

**Fix.** From version 4 each group journals the other groups' session IDs, at its creation and in each `config apply`, which refuses to reuse one. It
costs one command for each session and group. A group that was removed before version 4 has left no record.

**Test.** `AccountHolderScenarioTest.sessionOfARemovedGroupCannotJoinAnother`.
