# After the restore of an account's former group, `positions load` zeroed its position

**Found by.** Independent testing of the operator's tools.

**Symptom.** Both groups routed the account. The load went to the restored one, and the account bought twice its limit in the other.

**Cause.** The first routing group counted as the holder, and `config apply` could not remove the route before the close.

**Fix.** `positions load` and `confirm-restore` refuse an account with two holders. From version 4 a restored group accepts removals on an open day
until its confirmation, provided that no other group gains a route. `confirm-restore` now needs an answer from every group.

**Test.** `AccountHolderScenarioTest.restoredFormerGroupGivesUpTheAccountWhileTheDayIsOpen`.
