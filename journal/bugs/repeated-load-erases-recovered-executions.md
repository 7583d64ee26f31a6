# A repeated position load erased the executions that a restore had recovered

**Found by.** Independent testing of restores. The morning's load was repeated after a restore had recovered a later bust, and the position was 135 instead of 35.

**Cause.** A load replaces the earlier days' executions, and `positions set` all of them. Only the lost journal showed which had preceded the command.

**Fix.** A load that changes a position with recovered executions raises `RECONCILIATION_NEEDED` with its name, and `confirm-restore` is refused until `clear-breaks`.
Keeping the executions instead would count those twice that the file includes.

**Cost.** The operator also confirms a load that erased nothing, because the state machine cannot tell `positions load` from `positions set`. It needs version 4 in the backup.

**Failed attempt.** A load kept the recovered busts if its quantity equaled the position without them. The expected failure then passed, with 11. But if the bust had preceded the lost load,
and the file had it beside another change of +4, the position was 11 instead of 15. Both histories have the same backup, venue reports and repeated command, so no rule is right for both.
The same holds for `positions set`, whose repetition also looks like the operator's correction.

**Still open.** The load still erases them. `RepeatedCommandsTest.repeatedLoadKeepsABustThatFollowedTheLostOne` is expected to fail.

**Test.** `RepeatedCommandsTest.loadThatReplacesRecoveredExecutionsBlocksTheConfirmation`.
