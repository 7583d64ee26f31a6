package com.rakestone.replication;

import com.rakestone.replication.recovery.MemberRegistry;
import com.rakestone.storage.LogPosition;
import com.rakestone.storage.metadata.MemberTable;
import com.rakestone.storage.metadata.ReplicaMetadata;

/** The metadata with which a replica starts from a backup. */
public final class RestoredMetadata {
    /** Exceeds the elections and recoveries of the lost history, so that no epoch or generation is used twice. */
    private static final long SKIPPED_EPOCH_COUNT = 1_000_000;

    private static final long MAX_GENERATION_COUNTER = 1L << 29;

    private RestoredMetadata() {}

    public static ReplicaMetadata createMetadata(int replicaId, LogPosition backupPosition) {
        long epoch = backupPosition.epoch() + SKIPPED_EPOCH_COUNT;
        long generation = MemberRegistry.createSuccessor(0, Math.min(epoch, MAX_GENERATION_COUNTER), 0);
        return ReplicaMetadata.FORMATTED
                .withPromisedEpoch(epoch)
                .withMembers(
                        MemberTable.EMPTY.withGeneration(replicaId, generation).withColdStartEpoch(epoch + 1));
    }
}
