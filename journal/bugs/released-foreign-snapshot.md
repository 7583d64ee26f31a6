# Another group's snapshot from a release before 0.4.0 was accepted beside a damaged journal

**Found by.** The fix of [the foreign snapshot](foreign-snapshot.md). Reading its rule showed the same in a freshly formatted directory.

**Cause.** Such a manifest names no group. Any file of the replica vouched for it if the journal was damaged or empty.

**Fix.** It is accepted only if the intact part of the journal has its position, or the metadata has the later epoch that `restore` writes.

**Cost.** Until its first snapshot with 0.4.0, a replica that has lost the journal at its snapshot's position refuses to start, and is rebuilt by hand.

**Test.** `SnapshotOwnerTest.releasedManifestOfAnotherGroupIsRefusedBesideADamagedJournal` and `releasedManifestIsRefusedInAFormattedDirectory`.
