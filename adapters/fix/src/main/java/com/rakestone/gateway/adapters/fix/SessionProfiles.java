package com.rakestone.gateway.adapters.fix;

import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.InvalidInputException;
import com.rakestone.config.SessionConfiguration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The settings of the FIX sessions that one gateway can run. Any thread may read them. */
public final class SessionProfiles {
    private final long clusterId;
    private final int groupId;
    private final Map<Integer, SessionProfile> profilesBySession;

    /** The sessions that have had an adapter. */
    private final Set<Integer> startedIds = ConcurrentHashMap.newKeySet();

    /** Reads the sessions' credentials and certificates, or throws an exception that names the file. */
    public SessionProfiles(ClusterConfiguration configuration, int groupId, @Nullable SavedSessions savedSessions) {
        clusterId = configuration.clusterId();
        this.groupId = groupId;
        profilesBySession =
                new ConcurrentHashMap<>(savedSessions == null ? Map.of() : savedSessions.loadRemovedSessions());
        listFixSessions(configuration)
                .forEach(session -> profilesBySession.put(session.id(), SessionProfile.load(configuration, session)));
    }

    /** Loads the sessions that the gateway does not run yet, and returns their IDs. An exception changes nothing. */
    public List<Integer> loadAddedSessions(ClusterConfiguration edited) {
        requireSameCluster(edited);
        Map<Integer, SessionProfile> addedProfiles = new HashMap<>();
        for (SessionConfiguration session : listFixSessions(edited)) {
            if (!startedIds.contains(session.id())) {
                SessionProfile profile = SessionProfile.load(edited, session);
                requireUnusedCompIds(session.id(), profile);
                addedProfiles.put(session.id(), profile);
            }
        }
        profilesBySession.putAll(addedProfiles);
        return addedProfiles.keySet().stream().sorted().toList();
    }

    /** Returns the IDs of the running sessions whose settings, credentials or key differ. An exception changes nothing. */
    public List<Integer> loadChangedSessions(ClusterConfiguration edited, boolean isDryRun) {
        requireSameCluster(edited);
        Map<Integer, SessionProfile> changedProfiles = new TreeMap<>();
        for (SessionConfiguration session : listFixSessions(edited)) {
            SessionProfile current = profilesBySession.get(session.id());
            if (current != null && startedIds.contains(session.id()) && !current.hasSettings(edited, session)) {
                SessionProfile changed = SessionProfile.load(edited, session);
                requireSameIdentity(session.id(), current, changed);
                changedProfiles.put(session.id(), changed);
            }
        }
        if (!isDryRun) {
            profilesBySession.putAll(changedProfiles);
        }
        return List.copyOf(changedProfiles.keySet());
    }

    @Nullable
    SessionProfile startSession(int sessionId) {
        startedIds.add(sessionId);
        return findProfile(sessionId);
    }

    @SuppressWarnings("ReferenceEquality") // Only a change replaces a running session's profile.
    boolean isOutdated(int sessionId, SessionProfile profile) {
        return findProfile(sessionId) != profile;
    }

    @Nullable
    SessionProfile findProfile(int sessionId) {
        return profilesBySession.get(sessionId);
    }

    private void requireSameCluster(ClusterConfiguration edited) {
        if (edited.clusterId() != clusterId) {
            throw new InvalidInputException(
                    "the file has cluster_id " + edited.clusterId() + ", expected " + clusterId);
        }
    }

    /** The sequence numbers belong to the CompIDs and the version, and a cancel must name its order as the venue knows it. */
    private static void requireSameIdentity(int sessionId, SessionProfile current, SessionProfile changed) {
        if (!current.senderCompId().equals(changed.senderCompId())
                || !current.venue().targetCompId().equals(changed.venue().targetCompId())
                || !current.venue().version().equals(changed.venue().version())
                || current.dropCopy().isPresent() != changed.dropCopy().isPresent()
                || current.venue().shortClientOrderIds() != changed.venue().shortClientOrderIds()) {
            throw new InvalidInputException("session " + sessionId
                    + " has another sender_comp_id, target_comp_id, version, drop_copy or short_client_order_ids, which needs a"
                    + " restart of the gateway while the session has no order");
        }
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
