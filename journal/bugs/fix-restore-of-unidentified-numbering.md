# A restore skipped a bust if no hash identified the backup's numbering

**Found by.** Independent testing of upgrades and restores. The venue made its nightly reset and busted a fill. After a restore from the backup of the day of version 4's activation,
the position was 205 instead of 105, without an alarm. The same followed refused Logons after which the session had returned to its previous numbers.

**Cause.** In both cases the session had no [hash of its numbering's first report](fix-restore-skips-bust.md), so the replay skipped the new numbering's low numbers as the backup's.

**Fix.** Without a hash, the replay looks up each execution that it would skip in the table of recent executions. It books a bust or correction whose fill is there and is not busted.
An execution that the table does not decide is skipped with `RECONCILIATION_NEEDED`.

**Rejected.** Skipping nothing and relying on the execution IDs. A fill that the table has evicted, or that version 3 stored under another side, would be booked twice.

**Cost.** A false alarm in such a restore if the backup has executions that the table has evicted.

**Still open.** A fill of the backup's day in the new numbering, and a bust of an evicted fill, get only that alarm. A backup before version 4 replays under version 3, whose results cannot change.

**Test.** `UnidentifiedReplayTest`, whose two expected failures show the open cases.
