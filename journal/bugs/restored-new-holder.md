# After the restore of an account's new group, `config apply` moved nothing

**Found by.** Independent testing of the operator's tools.

**Symptom.** The command exited with 0, and the killed account traded from a position of 0.

**Cause.** An account without a holder counted as a new one, although its former group had exported it.

**Fix.** `config apply` refuses it. The former group has erased its copy, so the operator either restores a later backup, or passes
`--abandon-account` and sets the positions, halts and limits again. From version 4, [a copy](restore-loses-moved-account.md) usually makes that unnecessary.

**Test.** `AccountHolderScenarioTest.restoredNewGroupDoesNotStartTheAccountAnewUnasked`.
