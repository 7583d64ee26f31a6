package com.rakestone.replication;

import com.rakestone.protocol.sbe.ReplicaRole;
import com.rakestone.storage.LogPosition;
import java.util.List;

/**
 * A replica's view of itself and its group.
 *
 * @param primaryId the replica that this one knows as primary, or {@link Replica#NO_REPLICA}
 * @param appliedIndex the last index delivered to the application
 * @param lagNs how far the state machine is behind the group's committed entries
 * @param voterCount 0 on a learner, and on a replica that has not learned it yet
 * @param isCaughtUp whether the replica leads or follows a primary, with a lag within the limit, and is able to lead
 * @param isCommitStalled whether it is a primary whose entries have waited for a second without any commit
 * @param detail why the replica is recovering, has no primary or cannot lead; empty in normal operation
 */
public record ReplicaStatus(
        int replicaId,
        long incarnation,
        ReplicaRole role,
        long promisedEpoch,
        int primaryId,
        int voterCount,
        LogPosition lastPosition,
        long syncedIndex,
        long commitIndex,
        long appliedIndex,
        long lagNs,
        boolean isCaughtUp,
        boolean isCommitStalled,
        String detail,
        List<PeerStatus> peers) {}
