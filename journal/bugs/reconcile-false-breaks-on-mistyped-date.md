# `reconcile --day` reports false breaks on a formerly mistyped date

Found by independent testing of the operator's tools.

**Symptom.** Every ledger row of the day between the two openings of the date was reported as missing in the journal.

**Cause.** The ledger position did not advance during days that were not selected.

**Fix.** The merge continues through those days, and reports there only the rows of the selected day.

**Cost.** None measured.

**Test.** `SelectedDayTest.formerlyMistypedDateHasOnlyItsOwnBreaks`.
