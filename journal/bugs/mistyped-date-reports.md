# Reports of a mistyped date were taken for those of a future day

**Found** by reading, while tracing the restore of a corrected date.

**Cause.** Four places ordered days by their dates. After a correction, the mistyped date is later than the current one, although it has ended:

- Its late fill was missing from the filled notional, which the corrected day continues.
- On a later day, that fill did not change the opening quantity, so a position load counted it twice.
- Its late FIX report raised a venue break.
- A restore's FIX replay took it for a new numbering, and applied the backup's reports again.

**Fix** (`Rule.CORRECTED_DATE_RECORD`). `DateTable` records which day continues a mistyped date, and `State.isEndedDay` also consults the ended dates.

**Test.** `DayIdentityTest` and `LostHistoryTest.fixReplaySkipsFillOfMistypedDateInBackupFromVersion4`.
