# A restored group could not log on to a venue that requires ResetSeqNumFlag

**Found by.** Independent testing of the fix of [the repeated reset](restore-repeats-pending-reset.md), which caused it.

**Symptom.** The venue refused every Logon, so `confirm-restore` was refused too.

**Cause.** The restore abandoned the backup's pending reset, and nothing could start another before the confirmation.

**Fix.** After such a refusal, `session resync` resets the numbers, as it does for other refused logons.
Repeating the reset automatically was rejected: a temporary refusal would then discard the lost history's reports.

**Cost.** At such a venue, the restore needs one `session resync`. A backup without a pending reset is still not covered, and is a known issue: there a resync has never discarded reports.

**Test.** `RestoredResetTest.resyncRepeatsTheResetAtAVenueThatRefusesEveryOtherLogon`, which was an expected failure.
