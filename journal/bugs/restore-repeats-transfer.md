# A restored former group repeated a bust in the account's later holder

**Found by.** Independent testing of moves and restores. Starting the restored group changed a running group's position from 30 to -70.

**Cause.** The restore recovered a bust whose transfer it had lost, and offered it at once. Only the account's holder at the time of that transfer knew its ID.

**Fix.** An unconfirmed restore offers nothing. The operator's commands, `confirm-restore` included, first ask every group for the transfer ID.
If none has it, and the move counts allow a later stay in the restored group itself, the bust may have been booked there. `confirm-restore` then refuses until `--confirm-account`, which discards it.

**Cost.** A bust that the restore recovers reaches its holder only with the next of those commands.

**Test.** `AccountHolderScenarioTest.restoredFormerGroupDoesNotRepeatABustInAThirdGroup` and `bustOfALaterStayInTheRestoredGroupIsNotRepeated`.
