# A restored group kept the recovered fills of an account that had left again

**Found by.** Independent testing of moves and restores. The account left before the backup, returned, traded and left again. The restored group showed a position and `OVER_LIMIT` for it.

**Cause.** `config apply` removed the positions of released accounts only, and the backup has this one as exported.

**Fix.** Until the restore is confirmed, `config apply` also removes the positions of exported accounts that another group routes. The lost move has copied them there.

**Cost.** One more query of a restored group's positions in each step that removes moved state.

**Test.** `AccountHolderScenarioTest.recoveredFillsOfAnAccountThatLeftAgainAreRemoved`.
