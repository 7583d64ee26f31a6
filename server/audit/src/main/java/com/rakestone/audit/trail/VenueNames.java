package com.rakestone.audit.trail;

import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.engine.api.Topology;
import java.util.function.ToIntFunction;

/** Looks up a venue's name. The result is empty for an ID that is not in the topology. */
final class VenueNames {
    private VenueNames() {}

    static String findByVenueId(ReferenceSnapshot referenceData, int venueId) {
        return findName(referenceData, Topology.Session::venueId, venueId);
    }

    static String findBySessionId(ReferenceSnapshot referenceData, int sessionId) {
        return findName(referenceData, Topology.Session::sessionId, sessionId);
    }

    private static String findName(ReferenceSnapshot referenceData, ToIntFunction<Topology.Session> key, int id) {
        for (Topology.Session session : referenceData.sessions()) {
            if (key.applyAsInt(session) == id) {
                return session.venue();
            }
        }
        return "";
    }
}
