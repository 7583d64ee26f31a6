# A replica served another group's event files

**Found by.** Independent testing of the core. A stopped replica's `derived-*` files were overwritten with another group's files of equal names. As primary it replayed
that group's events, and 300 of 300 retries reached the venue twice. `snapshot verify` exited with 0.

**Cause.** Event pages and index runs name no group, and only a snapshot transfer compared them with the manifest's digests.

**Fix.** A start compares each file's last digested sector with the manifest, and discards the snapshot if one differs. The replica then uses the previous snapshot, replays its journal
or rebuilds from a peer. `snapshot verify`, `backup` and `restore` compare the whole digests. No format changes.

**Cost.** A start reads one sector of each derived file. `snapshot verify`, `backup` and `restore` read the files twice. Neither duration was measured.

**Still open.** A start accepts a foreign file whose last digested sector is equal. Nothing detects one without a digest: before version 3, or while the digests lag after over 1,024 chunks of new data.
No code was tried for these cases. Comparing whole digests would make a start read the whole day's events, and released files have no other identity.

**Test.** `ForeignDerivedFileTest`, whose two expected failures show the open cases.
