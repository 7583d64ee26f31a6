# `confirm-restore` passed although the group lacked a symbol of the others

**Found by.** Independent testing of the fixes to commands and limits.

**Symptom.** Recovered fills kept the multiplier 1, and 95,000 filled under a limit of 50,000.

**Cause.** The comparison covered only the groups that have a symbol.

**Fix.** `confirm-restore` refuses while the restored group lacks a symbol that another group has. From version 4 the state machine also refuses while a recovered
fill of the current day has an undefined symbol, which covers a cluster with one group.

**Test.** `AccountHolderScenarioTest.restoreIsNotConfirmedWithoutTheSymbolsOfTheOtherGroups` and `LostHistoryTest.fillOfAnUndefinedSymbolBlocksTheConfirmation`.
