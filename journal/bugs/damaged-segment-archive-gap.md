# Damage in a segment that a snapshot covers left a gap in the archives

**Found by.** A review of the retention.

**Cause.** A segment is compressed from memory while it is written, but a restart deleted those copies. The segment was then the replica's only one.

**Fix.** The copies stay until their segments are pruned, and a start compresses the active segment again. If a segment is damaged, its archive comes from the
copy, provided that a batch of both is identical.

**Rejected.** Fetching the range from a peer: it has usually pruned the segment by then, so it would have to serve its archives.

**Cost.** A start reads up to one segment, 32 MiB, on the archive thread. If both copies are damaged, the gap is logged, and the peers' archives have the range.

**Test.** `SegmentRetentionTest.damagedSegmentOfAnEarlierProcessLeavesNoGap` and `damagedSegmentThatWasActiveAtARestartLeavesNoGap`.
