# After a cold start on old disks, audits follow the lost archives

Found by independent testing of the operator's tools.

**Symptom.** With archives on another volume, all three data directories returned to an earlier copy. `audit export` exited with 0 without the next day's fill.

**Cause.** Such a start begins a journal generation only in the state machine. Epochs and archive names keep the old one, so nothing marked the lost archives.

**Fix.** `DivergentArchives` compares an archive with each file that overlaps it, at their last common index, and skips it if its batch there is the older one. It then
also skips the later archives that precede that batch in time. Starting an epoch of the new generation was rejected without being built: the entries before
the loss is detected would still be ambiguous.

**Cost.** An archive that overlaps another file is decompressed once more for each such file. A checkpoint of a lost day is refused with an error, and must be deleted.

**Test.** `ArchiveSelectionTest`.
