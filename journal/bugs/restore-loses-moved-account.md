# A restore lost an account that had moved in after the backup, and its transferred busts

**Found by.** Independent testing of the operator's tools, and a review of the transfers.

**Cause.** The former group erased the account's state after the move, and each bust after its transfer. The restored group's journal had been the only copy.

**Fix** (`Rule.RELEASED_ACCOUNT_COPIES`). A group copies the positions and limits of each account that it releases, and keeps its transferred executions with their holder's ID.
`config apply` adds the copy to the fills that the restored group has recovered, in one command that also makes it the holder, so a repetition adds nothing. It and
`confirm-restore` offer the executions again, and the holder recognizes those that its backup has.

**Rejected.** Copying the halts too: those of the account's strategies would need the same, so the account is halted instead. Choosing among the copies of several
former groups: a later copy can include fills that the restore recovers again. That case is still refused.

**Found by testing this fix.** An account that had left before the backup and returned was regained with a bust that the restore booked again; that is refused too
(`accountThatReturnedAfterTheBackupIsNotRegainedFromACopy`). The recovered fills of such a return were transferred to a holder that had them; an execution of a lost day no longer is
(`LostHistoryTest.fillOfALostDayIsNotTransferredForAnAccountThatHadLeft`). A [round trip after the backup](restore-omits-round-trip.md) is refused.

**Cost.** About 6 MiB in the heap estimate. The copy is made within the topology's entry, and is bounded by 65,536 rows; its time was not measured.

**Test.** `AccountHolderScenarioTest.restoredNewGroupRegainsTheAccountsPosition` and `AccountMoveScenarioTest.restoredNewGroupRegainsATransferredBust`.
