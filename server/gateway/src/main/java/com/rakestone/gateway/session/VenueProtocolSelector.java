package com.rakestone.gateway.session;

import com.rakestone.config.VenueProtocolName;
import java.util.List;

/** Finds the implementation of a session's {@link SessionEndpoint#protocol}. Any thread may call it. */
@FunctionalInterface
public interface VenueProtocolSelector {
    VenueProtocol selectProtocol(VenueProtocolName name);

    /**
     * Rereads the configuration file, and returns the IDs of the FIX sessions that the process has started without and can
     * now run. The admin thread calls it.
     */
    default List<Integer> loadAddedSessions() {
        return List.of();
    }

    /** As {@link #loadAddedSessions}, for the running sessions whose settings differ. Their adapters become outdated. */
    default List<Integer> loadChangedSessions(boolean isDryRun) {
        return List.of();
    }
}
