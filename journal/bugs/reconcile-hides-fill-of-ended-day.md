# `reconcile --day` hides a missing fill once the next day is open

Found by independent testing of the operator's tools.

**Symptom.** A session was detached, and its order filled. After `day open`, `reconcile --day` exited with 0.

**Cause.** The ledger's remaining rows were skipped once the replay had passed the day.

**Fix.** At the day's end, the rest of the ledger is searched for a row of that day. If there is one, the replay continues.
Reporting such rows at once was rejected: a later day may have booked them.

**Cost.** One more read of the ledger for each session, and the later archives if it has such a row.

**Test.** `SelectedDayTest.fillThatTheJournalLacksIsFoundAfterItsDay` and `fillThatLaterDayBookedIsComparedForItsOrdersDay`.
