package com.rakestone.replication;

import com.rakestone.protocol.JournalGenerations;
import com.rakestone.replication.recovery.MemberRegistry;
import com.rakestone.storage.LogPosition;
import com.rakestone.storage.metadata.MemberTable;
import com.rakestone.storage.metadata.ReplicaMetadata;
import java.time.Instant;

/** The metadata with which a replica starts from a backup. */
public final class RestoredMetadata {
    /** Exceeds the recoveries of the lost history, so that no member generation is used twice. */
    private static final long SKIPPED_RECOVERY_COUNT = 1_000_000;

    private RestoredMetadata() {}

    /**
     * The cold start epoch depends only on the backup, so the group journals one restore although each host has another
     * {@code restoreTime}. That time makes the epochs differ from those of an earlier restore of the same backup.
     */
    public static ReplicaMetadata createMetadata(int replicaId, LogPosition backupPosition, Instant restoreTime) {
        long minGeneration = JournalGenerations.fromEpoch(backupPosition.epoch()) + 1;
        long journalGeneration = Math.max(minGeneration, restoreTime.getEpochSecond());
        long memberGeneration = MemberRegistry.createSuccessor(0, journalGeneration + SKIPPED_RECOVERY_COUNT, 0);
        return ReplicaMetadata.FORMATTED
                .withPromisedEpoch(JournalGenerations.toFirstEpoch(journalGeneration))
                .withMembers(MemberTable.EMPTY
                        .withGeneration(replicaId, memberGeneration)
                        .withColdStartEpoch(JournalGenerations.toFirstEpoch(minGeneration)));
    }
}
