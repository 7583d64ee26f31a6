# The audit commands omit a day whose date opened twice

Found by independent testing of the operator's tools.

**Symptom.** After a roll to tomorrow by mistake and its correction, `audit export --day` had no order, and `reconcile --day` compared no fill and exited with 0.

**Cause.** `Replay` stopped at the first roll to a later date, although an unused date can open again.

**Fix.** A day is every journal range with its date. The replay stops only once the engine has recorded the date as used, or the range had an outcome.

**Cost.** A date that stays available is replayed to the journal's end.

**Test.** `SelectedDayTest.dayThatOpensAgainAfterWrongDateIsExportedExplainedAndReconciled`.
