package com.rakestone.gateway;

import com.rakestone.config.GroupConfiguration;
import com.rakestone.gateway.pipeline.Pipeline;
import com.rakestone.gateway.session.VenueStage;
import com.rakestone.protocol.sbe.Role;
import com.rakestone.replication.Replica;
import com.rakestone.replication.ReplicaStatus;
import com.rakestone.transport.Principal;
import com.rakestone.transport.Relay;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A strategy's key opens a tunnel to the primary, and a venue's trading key opens one to that venue. */
final class RelayTargets implements Relay.TargetSource {
    private final GroupConfiguration group;
    private final Pipeline pipeline;
    private final PipelineControl control;
    private final VenueStage venueStage;

    /** One query for each principal bounds the task queue of a stalled stage. */
    private final Map<Principal, CompletableFuture<Optional<InetSocketAddress>>> queries = new HashMap<>();

    RelayTargets(GroupConfiguration group, Pipeline pipeline, PipelineControl control, VenueStage venueStage) {
        this.group = group;
        this.pipeline = pipeline;
        this.control = control;
        this.venueStage = venueStage;
    }

    @Override
    public CompletableFuture<Optional<InetSocketAddress>> findTarget(Principal principal) {
        if (principal.keyGeneration() < pipeline.referenceData.getMinKeyGeneration(principal.role(), principal.id())) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        queries.values().removeIf(CompletableFuture::isDone);
        return queries.computeIfAbsent(principal, this::startQuery);
    }

    private CompletableFuture<Optional<InetSocketAddress>> startQuery(Principal principal) {
        return principal.role() == Role.STRATEGY
                ? control.callReplica(replica -> findPrimaryAddress(replica.getStatus()))
                : pipeline.venueTasks.submitCall(() -> venueStage.findVenueAddress(principal));
    }

    private Optional<InetSocketAddress> findPrimaryAddress(ReplicaStatus status) {
        return status.primaryId() == Replica.NO_REPLICA || status.primaryId() == status.replicaId()
                ? Optional.empty()
                : Optional.of(
                        group.getReplica(status.primaryId()).strategyAddress().toSocketAddress());
    }
}
