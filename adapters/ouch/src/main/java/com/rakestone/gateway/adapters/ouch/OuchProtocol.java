package com.rakestone.gateway.adapters.ouch;

import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.SessionConfiguration;
import com.rakestone.gateway.session.FencingModel;
import com.rakestone.gateway.session.VenueProtocol;
import com.rakestone.gateway.session.link.UnavailableProbe;
import com.rakestone.gateway.session.link.UnconfiguredAdapter;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** Creates the {@link VenueProtocol} of a group's OUCH sessions. Any thread may use it. */
public final class OuchProtocol {
    private final int groupId;
    private final Map<Integer, SessionProfile> profilesBySession = new ConcurrentHashMap<>();
    private final Set<Integer> initialIds;

    /** Reads the sessions' passwords and certificates, or throws an exception that names the file. */
    public OuchProtocol(ClusterConfiguration configuration, int groupId) {
        this.groupId = groupId;
        profilesBySession.putAll(loadProfiles(configuration, Set.of()));
        initialIds = Set.copyOf(profilesBySession.keySet());
    }

    public static VenueProtocol create(ClusterConfiguration configuration, int groupId) {
        return new OuchProtocol(configuration, groupId).toVenueProtocol();
    }

    public VenueProtocol toVenueProtocol() {
        return new VenueProtocol(
                FencingModel.SEQUENCE_NUMBER,
                false,
                (context, endpoint, journal) -> {
                    SessionProfile profile = profilesBySession.get(endpoint.sessionId());
                    return profile == null
                            ? new UnconfiguredAdapter(endpoint.sessionId(), "sessions.ouch")
                            : new OuchAdapter(context, endpoint, journal, profile);
                },
                (transport, endpoint) -> new UnavailableProbe("OUCH"));
    }

    /** Loads the sessions that the gateway has started without, and returns their IDs. An exception changes nothing. */
    public List<Integer> loadAddedSessions(ClusterConfiguration edited) {
        Map<Integer, SessionProfile> addedProfiles = loadProfiles(edited, initialIds);
        profilesBySession.putAll(addedProfiles);
        return List.copyOf(addedProfiles.keySet());
    }

    private Map<Integer, SessionProfile> loadProfiles(ClusterConfiguration configuration, Set<Integer> omittedIds) {
        return configuration.getSessionsOfGroup(groupId).stream()
                .filter(session -> session.ouch().isPresent() && !omittedIds.contains(session.id()))
                .collect(Collectors.toMap(
                        SessionConfiguration::id, session -> SessionProfile.load(configuration, session)));
    }
}
