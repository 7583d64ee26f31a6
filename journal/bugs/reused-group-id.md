# A group under the ID of a removed one lost a moved account

**Found by.** Independent testing of the operator's tools.

**Symptom.** The account's position of 100, its limit and its kill were gone, and `config apply` had exited with 0.

**Cause.** The secret's file lists the initial groups, so the new group started with the file's routes. `config apply` saw no gained account, copied
nothing, and erased the former group's state.

**Fix.** `format` asks the running groups, and refuses an initial ID that they no longer list. It cannot require an answer, because a new cluster has
none. So `config apply` also refuses an account with two holders, or one whose new holder the former one never registered, before it erases anything.
If `format` reaches no other group, the new group can still trade the account until that refusal.

**Test.** `AccountHolderScenarioTest.routesThatNoMoveHasAddedDoNotEraseTheHoldersState` and `GroupOutageCommandsTest`.
