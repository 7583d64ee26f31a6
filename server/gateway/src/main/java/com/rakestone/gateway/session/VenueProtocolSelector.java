package com.rakestone.gateway.session;

import com.rakestone.config.VenueProtocolName;

/** Finds the implementation of a session's {@link SessionEndpoint#protocol}. Any thread may call it. */
@FunctionalInterface
public interface VenueProtocolSelector {
    VenueProtocol selectProtocol(VenueProtocolName name);
}
