package com.rakestone.gateway.session;

import com.rakestone.config.VenueProtocolName;
import com.rakestone.transport.Credential;
import java.net.InetSocketAddress;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Where and as whom one venue session connects. {@code address} is null if neither journal nor file has one. */
public record SessionEndpoint(
        int sessionId,
        String venueName,
        VenueProtocolName protocol,
        @Nullable InetSocketAddress address,
        Credential credential) {
    boolean isEquivalentTo(SessionEndpoint other) {
        return sessionId == other.sessionId
                && venueName.equals(other.venueName)
                && protocol == other.protocol
                && Objects.equals(address, other.address)
                && credential.getPrincipal().equals(other.credential.getPrincipal());
    }
}
