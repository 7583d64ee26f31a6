# The checkpoint of a once mistyped date made its real day need every archive since

**Found by.** Independent testing of the operator's tools.

**Cause.** A date had one checkpoint, of its first opening.

**Fix.** A checkpoint whose archive is gone is skipped, so the replay starts from that of the day before.

**Cost.** That export lacks the commands of the mistaken opening.

**Test.** `ReopenedCheckpointTest`.
