# A restored group could not log on to a venue that requires ResetSeqNumFlag

**Found by.** Independent testing of the fix of [the repeated reset](restore-repeats-pending-reset.md), which caused it.

**Symptom.** The venue refused every Logon, so `confirm-restore` was refused too.

**Cause.** The restore abandoned the backup's pending reset, and nothing could start another before the confirmation.

**Fix.** During a restore, `session resync` resets the numbers after any refusal with `sequence_reset = "logon"`, and after one below the backup's inbound number with `"scheduled"`.
The reset raises `RECONCILIATION_NEEDED` even if the backup has no request of the session. A first fix covered only a backup with a pending reset.
Repeating the reset automatically was rejected: a temporary refusal would then discard the lost history's reports.

**Cost.** At such a venue, the restore needs one `session resync`. A resync during a temporary refusal discards the lost history's reports, with that alarm.

**Test.** `RestoredResetTest`, of which two cases were expected failures.
