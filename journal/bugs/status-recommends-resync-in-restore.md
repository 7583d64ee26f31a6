# `status` recommended a resync that discarded a restore's fills

**Found by.** Independent testing of restores. A FIX venue refused Logons outside its hours during a restore. `status` named `session resync`, which reset the numbers, and the position was 10 instead of 20.

**Cause.** A restore gives each session a break, and `status` named the same step for every break. That step had been harmless until a resync after a refused Logon began to reset the numbers.

**Fix.** For a FIX session's break without an alarm in an unconfirmed restore, `status` says to wait for the logon, and that a resync would discard the lost fills.

**Still open.** An operator who runs `session resync` all the same loses those fills, with `RECONCILIATION_NEEDED`. Only a Logout's text tells a temporary refusal from a venue that requires the reset,
and without the reset such a venue never accepts a Logon. `RestoredResetTest.resyncAfterATemporaryRefusalKeepsTheLostReports` is expected to fail.

**Test.** `GroupStatusTest.restoresOwnBreakOfAFixSessionRecommendsNoResync`.
