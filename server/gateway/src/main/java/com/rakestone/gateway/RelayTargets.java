package com.rakestone.gateway;

import com.rakestone.config.GroupConfiguration;
import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.gateway.pipeline.EventChannel;
import com.rakestone.gateway.pipeline.SequencerChannel;
import com.rakestone.gateway.session.VenueStages;
import com.rakestone.gateway.strategy.StrategyAcceptor;
import com.rakestone.protocol.sbe.Role;
import com.rakestone.replication.Replica;
import com.rakestone.transport.Principal;
import com.rakestone.transport.Relay;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A strategy's key opens a tunnel to the primary, and a venue's trading key opens one to that venue. */
final class RelayTargets implements Relay.TargetSource {
    private final int replicaId;
    private final List<InetSocketAddress> strategyAddresses;
    private final SequencerChannel sequencerChannel;
    private final EventChannel eventChannel;
    private final VenueStages venueStages;

    // As of the last pollChange.
    private int seenPrimaryId = Replica.NO_REPLICA;
    private ReferenceSnapshot seenReferenceData = ReferenceSnapshot.EMPTY;
    private Map<Principal, InetSocketAddress> seenAddresses = Map.of();

    RelayTargets(
            GroupConfiguration group,
            int replicaId,
            SequencerChannel sequencerChannel,
            EventChannel eventChannel,
            VenueStages venueStages) {
        this.replicaId = replicaId;
        strategyAddresses = group.replicas().stream()
                .map(replica -> replica.strategyAddress().toSocketAddress())
                .toList();
        this.sequencerChannel = sequencerChannel;
        this.eventChannel = eventChannel;
        this.venueStages = venueStages;
    }

    @Override
    public @Nullable InetSocketAddress findTarget(Principal principal) {
        if (StrategyAcceptor.isRevoked(principal, seenReferenceData)) {
            return null;
        }
        return principal.role() == Role.VENUE_TRADE ? seenAddresses.get(principal) : findPrimaryAddress();
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // Each change publishes a new instance.
    public boolean pollChange() {
        int previousPrimaryId = seenPrimaryId;
        ReferenceSnapshot previousReferenceData = seenReferenceData;
        Map<Principal, InetSocketAddress> previousAddresses = seenAddresses;
        seenPrimaryId = sequencerChannel.primaryId;
        seenReferenceData = eventChannel.referenceData;
        seenAddresses = venueStages.getVenueAddresses();
        return seenPrimaryId != previousPrimaryId
                || seenReferenceData != previousReferenceData
                || seenAddresses != previousAddresses;
    }

    private @Nullable InetSocketAddress findPrimaryAddress() {
        return seenPrimaryId == Replica.NO_REPLICA || seenPrimaryId == replicaId
                ? null
                : strategyAddresses.get(seenPrimaryId);
    }
}
