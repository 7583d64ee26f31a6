# A FIX venue that returned after `confirm-restore` was not replayed

**Found by.** Independent testing of restores. `accept-journal` had excused a venue that had reset its numbers since the backup. On its return, 167 of 600 fills were booked
and an order worked on. If the operator had opened the lost date, the group did not even halt.

If the venue had closed each connection at its Logon before it was excused, the backup's 135,000 fills were booked again.

**Cause.** Only a Logon during an unconfirmed restore requested the reports from number 1. The excused session continued at the backup's number, in the new numbering.
A second generation's replay overwrote the backup's end number with that of the unfinished replay.

**Fix.** An excused session's first Logon starts the replay too (`Rule.EXCUSED_SESSION_REPLAY`), and its first lost order halts the group. A replay that a new generation restarts keeps
the backup's end number, so the backup's reports are still skipped.

**Cost.** An excused venue resends its current numbering once, even if nothing was lost.

**Test.** `AbsentSessionRestoreTest.excusedSessionRequestsEveryReportAtItsFirstLogon` and `excusedVenueThatRefusesALowNumberRepeatsNoFillOfTheBackup`.
