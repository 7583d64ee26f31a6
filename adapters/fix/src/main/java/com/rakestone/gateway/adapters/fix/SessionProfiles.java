package com.rakestone.gateway.adapters.fix;

import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.InvalidInputException;
import com.rakestone.config.SessionConfiguration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The settings of the FIX sessions that one gateway can run. Any thread may read them. */
public final class SessionProfiles {
    private final long clusterId;
    private final int groupId;
    private final Map<Integer, SessionProfile> profilesBySession;
    private final Set<Integer> initialIds;

    /** Reads the sessions' credentials and certificates, or throws an exception that names the file. */
    public SessionProfiles(ClusterConfiguration configuration, int groupId, @Nullable SavedSessions savedSessions) {
        clusterId = configuration.clusterId();
        this.groupId = groupId;
        profilesBySession =
                new ConcurrentHashMap<>(savedSessions == null ? Map.of() : savedSessions.loadRemovedSessions());
        listFixSessions(configuration)
                .forEach(session -> profilesBySession.put(session.id(), SessionProfile.load(configuration, session)));
        initialIds = Set.copyOf(profilesBySession.keySet());
    }

    /** Loads the sessions that the gateway has started without, and returns their IDs. An exception changes nothing. */
    public List<Integer> loadAddedSessions(ClusterConfiguration edited) {
        if (edited.clusterId() != clusterId) {
            throw new InvalidInputException(
                    "the file has cluster_id " + edited.clusterId() + ", expected " + clusterId);
        }
        Map<Integer, SessionProfile> addedProfiles = new HashMap<>();
        for (SessionConfiguration session : listFixSessions(edited)) {
            if (!initialIds.contains(session.id())) {
                SessionProfile profile = SessionProfile.load(edited, session);
                requireUnusedCompIds(session.id(), profile);
                addedProfiles.put(session.id(), profile);
            }
        }
        profilesBySession.putAll(addedProfiles);
        return addedProfiles.keySet().stream().sorted().toList();
    }

    @Nullable
    SessionProfile findProfile(int sessionId) {
        return profilesBySession.get(sessionId);
    }

    /** A session that has left the file stays logged on for its busts, and a venue permits one logon for each CompID. */
    private void requireUnusedCompIds(int sessionId, SessionProfile added) {
        profilesBySession.forEach((otherId, other) -> {
            if (otherId != sessionId
                    && other.senderCompId().equals(added.senderCompId())
                    && other.venue().targetCompId().equals(added.venue().targetCompId())) {
                throw new InvalidInputException("session " + sessionId + " has the sender_comp_id "
                        + added.senderCompId() + " of session " + otherId + ", which needs a restart of the gateway");
            }
        });
    }

    private List<SessionConfiguration> listFixSessions(ClusterConfiguration configuration) {
        return configuration.getSessionsOfGroup(groupId).stream()
                .filter(session -> session.fix().isPresent())
                .toList();
    }
}
