# `day open` opened tomorrow after a `config apply`

**Found by.** Independent testing of the operator's tools.

**Symptom.** Twice the daily notional limit filled on one calendar day.

**Cause.** The command selected the next date on purpose if a move had ended the closed day.

**Fix.** It refuses, and names the `--date` that starts the next day. An evening move therefore needs that option.

**Test.** `AccountMoveScenarioTest.movedHaltNamesItsOriginalAuthorAndKeyAndPlainOpenDoesNotStartTomorrow`, which asserted the old selection.
