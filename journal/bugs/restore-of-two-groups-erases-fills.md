# The restore of both groups of a move erased the new holder's fills

**Found by.** Independent testing of moves and restores. The repeated `config apply` left a position of 100 instead of 140.

**Cause.** A move replaces the target's positions with the holder's, which were those of its backup.

**Fix.** `config apply` and `confirm-restore` refuse while a restored group has a position in an account that another restored group holds, and name it. `--abandon-account` proceeds.
Adding the two was rejected: after a return of the account, the holder's backup can include those fills.

**Cost.** The operator sets those positions.

**Test.** `AccountHolderScenarioTest.restoreOfBothGroupsDoesNotEraseTheNewHoldersFillsUnasked`.
