# Snapshot files: installing many files atomically

A snapshot lists event files and ID indexes. A peer's files have the same names as the local ones but different bytes,
and the local event store is still writing while they arrive.

| Option | Assessment |
|---|---|
| Overwrite the local files | A crash leaves neither the old nor the new snapshot |
| Stage the files, then rename each | Needs an intent record, a redo step at start, and a stopped event store during the renames |
| Write them under a new generation prefix (chosen) | The manifest's rename is the only commit point, and the old event store runs until the state machine reloads |

Only the last was built. It needs room for both generations during an installation.

No step cleans up after itself. One function deletes every file that no kept, pinned or incomplete snapshot needs, after
each job and at start, so an abort and a crash take the same path. `SnapshotCrashTest` crashes at every disk operation
of a write and of an installation.

A transfer is one byte stream, so replication knows nothing about files. The manifest holds the state's checksum but
only the lengths of derived files: checksumming them would make a snapshot's cost follow the day's history. The event
store checks their contents when it reads them and while they are sent to a peer.

[catch-up.md](catch-up.md) later added incremental digests, and the reuse of equal files.
