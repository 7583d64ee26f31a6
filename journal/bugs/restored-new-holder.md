# After the restore of an account's new group, `config apply` moved nothing

**Found by.** Independent testing of the operator's tools.

**Symptom.** The command exited with 0, and the killed account traded from a position of 0.

**Cause.** An account without a holder counted as a new one, although its former group had exported it.

**Fix.** `config apply` refuses it. The former group has erased its copy, so the operator either restores a later backup, or passes
`--abandon-account` and sets the positions, halts and limits again. Keeping an archive of each exported account in the state machine would automate
that; it was not built.

**Test.** `AccountHolderScenarioTest.restoredNewGroupDoesNotStartTheAccountAnewUnasked`.
