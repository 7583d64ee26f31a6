# A restore repeated the backup's unanswered sequence reset

**Found by.** The simulator: seed 1017 with `--layout per-venue --venue-protocol fix`.

**Symptom.** After a restore, a position was -100 and the venue's -63.

**Cause.** The backup was taken while a Logon with ResetSeqNumFlag was unanswered, as it is while a venue is unreachable at the first start or after a resync.
The restored group sent that Logon again. The venue then discarded the reports of the lost history, and with them a fill.

**Fix.** The first Logon after a restore never has the flag, and is followed by a replay (`Rule.NO_PENDING_RESET_AFTER_RESTORE`).
The backup cannot show whether the venue has read the reset, so the session keeps its previous inbound number and first report's hash until the reply.
The replay's first report then identifies the numbering. Only clearing the flag was rejected by reading: it would book the old numbering's fills again.

**Cost.** Two words for each session. If the backup has a numbering break, the first resync after the restore tries a replay, and a second one may be needed to reset the numbers.

**Test.** `RestoredResetTest`. Its three cases of version 4 failed without the fix. The seed passes.
