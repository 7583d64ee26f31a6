# With fewer than three replicas' files, the audit included acks that were never committed

**Found by.** A review of the audit commands. On separate hosts, one replica's files are the usual case.

**Cause.** No file recorded a commit, so the replay ran to the end of the journal. For the same reason, `journal verify` took zeroed last blocks for unwritten ones.

**Fix.** A gateway writes its last committed and synced position to `commit.position`. The replay ends there, or at the last entry that two of the replicas hold. It waits up to
1.5 s for a running replica to record the journal's end. An earlier release has no such file, so its snapshots and archives are the bound. `journal verify` reports a journal that ends before that position.

**Rejected.** Ending at the latest snapshot or archive, which needs no new file: `order explain` would miss the last minutes. A commit index in each batch, which changes the journal's format.

**Cost.** One thread, and up to ten unsynced writes of 4 KiB a second; their effect on latency was not measured. After a crash, a single replica's audit omits about the last 100 ms, with exit code 3.

**Test.** `ArchiveSelectionTest.singleReplicaOmitsAckThatWasNeverCommitted`, `singleReplicaOfAnEarlierReleaseOmitsAckThatWasNeverCommitted` and `CommitRecordTest`.
