package com.rakestone.gateway;

import com.rakestone.config.GroupConfiguration;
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
import org.jspecify.annotations.Nullable;

/** A strategy's key opens a tunnel to the primary, and a venue's trading key opens one to that venue. */
final class RelayTargets implements Relay.TargetSource {
    private final int replicaId;
    private final List<InetSocketAddress> strategyAddresses;
    private final SequencerChannel sequencerChannel;
    private final EventChannel eventChannel;
    private final VenueStages venueStages;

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
        if (StrategyAcceptor.isRevoked(principal, eventChannel.referenceData)) {
            return null;
        }
        return principal.role() == Role.VENUE_TRADE ? venueStages.findVenueAddress(principal) : findPrimaryAddress();
    }

    private @Nullable InetSocketAddress findPrimaryAddress() {
        int primaryId = sequencerChannel.primaryId;
        return primaryId == Replica.NO_REPLICA || primaryId == replicaId ? null : strategyAddresses.get(primaryId);
    }
}
