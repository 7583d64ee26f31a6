package com.rakestone.gateway.session;

import com.rakestone.config.VenueConfiguration;
import com.rakestone.config.VenueProtocolName;
import com.rakestone.engine.api.Topology;
import com.rakestone.protocol.sbe.Role;
import com.rakestone.transport.ClusterSecret;
import com.rakestone.transport.Principal;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;

/**
 * Decides where a journaled session connects. The journal's address applies, with one exception: until an operator
 * changes the address of an initial session, each host's own file may name another route to the same venue.
 */
public record SessionEndpoints(List<VenueConfiguration> localVenues, ClusterSecret secret) {
    public SessionEndpoint resolveEndpoint(Topology.Session session, boolean isAddressChanged) {
        Optional<VenueConfiguration> localVenue = localVenues.stream()
                .filter(venue -> venue.id() == session.venueId() && venue.name().equals(session.venue()))
                .findFirst();
        VenueProtocolName protocol = session.address().isEmpty()
                ? localVenue.map(VenueConfiguration::protocol).orElse(VenueProtocolName.SIMULATED)
                : VenueProtocolName.fromJournaledAddress(session.address());
        Optional<InetSocketAddress> address = localVenue
                .filter(venue -> !isAddressChanged && venue.protocol() == protocol)
                .map(venue -> venue.address().toSocketAddress())
                .or(() -> parseAddress(protocol.removeScheme(session.address())));
        int keyGeneration = Math.max(
                session.keyGeneration(),
                localVenue.map(VenueConfiguration::keyGeneration).orElse(1));
        return new SessionEndpoint(
                session.sessionId(),
                session.venue(),
                protocol,
                address.orElse(null),
                secret.deriveCredential(new Principal(Role.VENUE_TRADE, session.venueId(), keyGeneration)));
    }

    /** The state machine has validated the port. An invalid host only fails to resolve. */
    private static Optional<InetSocketAddress> parseAddress(String address) {
        int colonIndex = address.lastIndexOf(':');
        return colonIndex < 0
                ? Optional.empty()
                : Optional.of(InetSocketAddress.createUnresolved(
                        address.substring(0, colonIndex), Integer.parseInt(address.substring(colonIndex + 1))));
    }
}
