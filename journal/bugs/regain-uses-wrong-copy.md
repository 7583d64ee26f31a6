# A restored group regained an account with a wrong position

**Found by.** Independent testing of moves and restores.

**Cause.** Three separate ones.

- A backup from during the move had the imported positions, and the copy was added to them.
- After moves from group 1 to 2 to 3 and the removal of group 2, group 1's outdated copy looked like the only one.
- The copy was made at the release, so it lacked a bust that arrived while the account had no group.

**Fix.** The first is refused, because the backup has a higher move count than the copy's group. A move deletes the copies in the account's earlier groups, so the second is refused too, also with `--abandon-group`, which had let the account start flat.
A move renews its source's copy (`CopyAccount`).

**Cost.** One more command for each moved account, and one for each of its earlier groups. The refused cases need `--abandon-account`.

**Test.** `AccountHolderScenarioTest.backupDuringAnInterruptedMoveIsNotAddedToTheCopy`, `copyFromBeforeAStayInARemovedGroupIsNotRegained` and `regainedAccountHasTheBustThatArrivedWhileItHadNoGroup`.
