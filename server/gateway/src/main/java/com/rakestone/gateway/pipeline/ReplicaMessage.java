package com.rakestone.gateway.pipeline;

import com.rakestone.replication.Takeover;
import com.rakestone.storage.snapshot.Snapshot;

/** A message from the sequencer to the engine stage. See {@link CommitQueue} for its order among the batches. */
public sealed interface ReplicaMessage {
    /** This replica was elected. It serves once it has applied the epoch's first entry. */
    record BecamePrimary(Takeover takeover) implements ReplicaMessage {}

    record SteppedDown() implements ReplicaMessage {}

    /** A peer's snapshot replaces the state. The next batch continues it. */
    record SnapshotInstalled(Snapshot snapshot) implements ReplicaMessage {}
}
