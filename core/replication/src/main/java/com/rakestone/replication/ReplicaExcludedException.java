package com.rakestone.replication;

import com.rakestone.storage.metadata.Exclusion;

/** The replica has diverged, been replaced or lost its site. It must stop, and its data directory is refused from then on. */
public final class ReplicaExcludedException extends IllegalStateException {
    private static final long serialVersionUID = 1;
    private static final String REBUILD_STEP =
            ". To rebuild it here, move the contents of its data directory elsewhere and start it again.";

    public ReplicaExcludedException(int replicaId, Exclusion exclusion) {
        super("Replica %d is excluded from its group because %s"
                .formatted(
                        replicaId,
                        switch (exclusion) {
                            case DIVERGED -> "its state diverged from that of a quorum" + REBUILD_STEP;
                            case SUPERSEDED ->
                                "the group has moved to another site. Keep its data directory for the audit, and do not start it again.";
                            default -> "another process has replaced it" + REBUILD_STEP;
                        }));
    }
}
