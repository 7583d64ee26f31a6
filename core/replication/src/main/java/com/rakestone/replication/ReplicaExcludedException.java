package com.rakestone.replication;

import com.rakestone.storage.metadata.Exclusion;

/** The replica has diverged or has been replaced. Its process must stop, and its data directory is refused from then on. */
public final class ReplicaExcludedException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    public ReplicaExcludedException(int replicaId, Exclusion exclusion) {
        super(
                "Replica %d is excluded from its group because %s. To rebuild it here, move the contents of its data directory elsewhere and start it again."
                        .formatted(
                                replicaId,
                                exclusion == Exclusion.DIVERGED
                                        ? "its state diverged from that of a quorum"
                                        : "another process has replaced it"));
    }
}
