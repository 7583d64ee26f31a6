package com.rakestone.admin.status;

import com.rakestone.protocol.VersionRange;
import java.util.List;
import java.util.Optional;

/**
 * One replica's view of replication in its group.
 *
 * @param isCaughtUp whether the replica leads or follows a primary, with a lag within the limit, and is able to lead
 * @param isCommitStalled whether it is a primary whose entries have waited for a second without any commit
 * @param lagMs how far its state machine is behind the committed entries; empty while it knows no primary
 * @param takeovers the latest takeovers by this process, oldest first
 * @param versions empty if the replica did not answer
 * @param voterCount the replicas with a lower ID vote; 0 if the replica does not know it, as a learner
 */
public record ReplicationStatus(
        boolean isCaughtUp,
        boolean isCommitStalled,
        Optional<Long> lagMs,
        List<Peer> peers,
        List<TakeoverReport> takeovers,
        Optional<VersionStatus> versions,
        int voterCount) {
    public static final ReplicationStatus UNKNOWN =
            new ReplicationStatus(false, false, Optional.empty(), List.of(), List.of(), Optional.empty(), 0);

    /**
     * Another replica, as of its last heartbeat.
     *
     * @param role UNREACHABLE unless the peer was heard within the failure timeout
     * @param lagEntries how many of the reporting replica's committed entries the peer had not applied
     * @param lagMs the peer's own measurement; empty if it is unreachable or no primary is known
     * @param versions those that its build supports; empty if it is unreachable
     */
    public record Peer(
            int replicaId,
            ReplicaStatus.Role role,
            long lagEntries,
            Optional<Long> lagMs,
            boolean hasDigestMismatch,
            Optional<VersionRange> versions) {}

    public Optional<TakeoverReport> findLastTakeover() {
        return takeovers.stream().reduce((previous, next) -> next);
    }
}
