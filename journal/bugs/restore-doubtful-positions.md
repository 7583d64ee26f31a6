# A restore was confirmed with executions that no position had

**Found by.** A review of FIX restores, the simulator's random procedures, and independent testing of the operator's tools.

| Symptom | Fix | What remains |
|---|---|---|
| A lost order's fill was booked under the venue's own Account. | After a restore, the adapter drops a name that neither the journal nor `cluster.toml` has. The fill then goes to its strategy's only account. | An account that was added and deleted since the backup is taken for such a name. |
| Without Account, the fill of a strategy with several accounts was booked nowhere. | It counts in the filled notional of each, and `confirm-restore` is refused until `clear-breaks`. | The position needs `positions set`: neither the ClOrdID nor any surviving journal names the account. |
| A restored former group booked a moved account's bust, and `config apply` erased it silently. | The erasure raises `MOVED_ACCOUNT_EXECUTION` with the quantity, and `confirm-restore` is refused. | The bust is not transferred. One from before the move is already in the new group's position, and only the lost journal had the time of the move. |

**Rejected.** Comparing the restored position with the one that moved: it lacks the lost position loads.

**Failed attempt.** The repeated move transferred every recovered bust. `restoredFormerGroupTransfersABustThatFollowedTheMove` then passed, but a bust from before the move counted twice,
and the position was -10 instead of 0 (`restoredFormerGroupDoesNotTransferABustThatPrecededTheMove`). A fix is possible, and is not built: a move would store in the new holder a count and a hash
of the account's busts so far, and the restored group would keep each recovered bust and transfer those beyond that count.

**Cost.** The filled notional of the possible accounts is too high for that day.

**Test.** `restoredGroupTakesOnlyAnAccountOfTheFileForAnAddedOne` in the FIX adapter, `LostFixOrderTest.fillWithoutAccountRaisesAlarmIfItsStrategyHasSeveral` and
`OpenProcedureIssuesScenarioTest.restoredFormerGroupIsNotConfirmedAfterErasingABust`.
