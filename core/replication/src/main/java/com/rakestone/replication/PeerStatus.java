package com.rakestone.replication;

import com.rakestone.protocol.VersionRange;
import com.rakestone.protocol.sbe.ReplicaRole;
import com.rakestone.storage.LogPosition;
import org.jspecify.annotations.Nullable;

/**
 * A replica's view of one peer, from the peer's last heartbeat.
 *
 * @param role null unless the peer was heard within the failure timeout
 * @param versions those that its build supports; null unless the peer was heard within the failure timeout
 * @param lagEntries how many of this replica's committed entries the peer had not applied
 * @param lagNs the peer's own measurement of its lag
 * @param hasDigestMismatch whether the last state digest that both replicas reported differs
 * @param connectionProblem why the peer is not heard; empty if it is
 */
public record PeerStatus(
        int replicaId,
        long incarnation,
        @Nullable ReplicaRole role,
        @Nullable VersionRange versions,
        LogPosition lastPosition,
        long lagEntries,
        long lagNs,
        boolean hasDigestMismatch,
        String connectionProblem) {}
