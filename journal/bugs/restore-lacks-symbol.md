# `confirm-restore` passed although the group lacked a symbol of the others

**Found by.** Independent testing of the fixes to commands and limits.

**Symptom.** Recovered fills kept the multiplier 1, and 95,000 filled under a limit of 50,000.

**Cause.** The comparison covered only the groups that have a symbol.

**Fix.** `confirm-restore` refuses while the restored group lacks a symbol that another group has. A cluster with one group has nothing to compare
with.

**Test.** `AccountHolderScenarioTest.restoreIsNotConfirmedWithoutTheSymbolsOfTheOtherGroups`.
