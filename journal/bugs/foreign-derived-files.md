# A replica served another group's event files

**Found by.** Independent testing of the core. A stopped replica's `derived-*` files were overwritten with another group's files of equal names. As primary it replayed
that group's events, and 300 of 300 retries reached the venue twice. `snapshot verify` exited with 0.

**Cause.** Event pages and index runs name no group, and only a snapshot transfer compared them with the manifest's digests.

**Fix.** A start compares each file's last digested sector with the manifest, and discards the snapshot if one differs. The replica then uses the previous snapshot, replays its journal
or rebuilds from a peer. `snapshot verify`, `backup` and `restore` compare the whole digests.

Three changes close the cases that this left:

- **An equal last sector.** A start compares the whole digest of each file whose ctime is not before the manifest's mtime. No copy can preserve a ctime.
  Comparing every file was rejected, because a start would read the whole day's events.
- **No digest before version 3.** Every snapshot computes digests. Before version 3 they follow the manifest's owner, where no release reads them, because 0.3.0 would hard-link files by them.
- **A digest that lags.** A snapshot read at most 1,024 chunks, so that a merge would not delay it. The bound is gone: the first snapshot after a merge reads up to 2.5 GB, which the merge has just
  written. That delay was not measured. Discarding a snapshot whose changed file has a partial digest was rejected, because a `chown` would then discard it on all three replicas.

A later test copied the file over that of a *running* replica, and 1,000 retries traded again. So each new page and filter block has a 16-bit tag of its cluster and group, in bits that were unused or redundant.
A seeded checksum would have 32 bits, but every offline tool would then need the owner. One other cluster in 65,535 has the same tag, and pages of earlier releases have none (`EventStoreCorruptionTest`).

Treating an index hit whose event has another ID as damage was rejected, because no such hit proves it. The previous day's entries for the same ID are searched too, and an entry names no strategy, so a day of 10^9 random IDs
has about seven collisions of the 56-bit hash. Each would stop every replica in turn. A file from another history of the same cluster and group, such as a backup's, therefore still passes while the replica runs.

**Cost.** A start reads one sector of each derived file, and the last event file, up to 256 MiB. After a `chown`, a copy of the directory or an installation that reused files, it reads all of them until the next snapshot.
`snapshot verify`, `backup` and `restore` read the files twice. These durations were not measured.

**Still open.** A manifest that an earlier release wrote without digests holds only names and lengths, and the files name no group, so nothing distinguishes a foreign file. The first snapshot of this build ends that.
The ctime shows nothing if the manifest was copied after the foreign file, or the clock was set back; only the last sector is compared then.

**Test.** `ForeignDerivedFileTest`, whose expected failure shows the first open case.
