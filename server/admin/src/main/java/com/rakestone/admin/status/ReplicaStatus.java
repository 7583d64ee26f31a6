package com.rakestone.admin.status;

import com.rakestone.engine.api.EngineSummary;
import com.rakestone.protocol.VersionRange;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What one replica reports about itself, in any role and without the journal.
 *
 * @param detail what the replica is waiting for, if anything
 * @param engine on the admin port, empty unless the replica is the primary or is caught up
 * @param alarms the alarms of this process; the group's are in {@code engine}
 * @param fixSessionIds the FIX sessions that this process can run, because it has read them from its file
 */
public record ReplicaStatus(
        int replicaId,
        Role role,
        long epoch,
        String detail,
        JournalStatus journal,
        Optional<EngineSummary> engine,
        List<SessionStatus> sessions,
        List<String> alarms,
        ReplicationStatus replication,
        List<Integer> fixSessionIds) {

    /** A replica never reports UNREACHABLE itself; the client does. */
    public enum Role {
        PRIMARY,
        STANDBY,
        CANDIDATE,
        RECOVERING,
        LEARNER,
        UNREACHABLE
    }

    public static ReplicaStatus ofUnreachable(int replicaId, String detail) {
        return new ReplicaStatus(
                replicaId,
                Role.UNREACHABLE,
                0,
                detail,
                new JournalStatus(0, 0, 0, 0),
                Optional.empty(),
                List.of(),
                List.of(),
                ReplicationStatus.UNKNOWN,
                List.of());
    }

    public boolean isPrimary() {
        return role == Role.PRIMARY;
    }

    /** Returns whether the replica receives the journal in normal operation: as a standby or as a learner. */
    public boolean isFollower() {
        return role == Role.STANDBY || role == Role.LEARNER;
    }

    public boolean isReachable() {
        return role != Role.UNREACHABLE;
    }

    /**
     * Returns {@code engine} unless it can be a past state, as during a replay or without a primary. A primary that
     * trades has applied every earlier epoch, so its state is the group's even while it lags.
     */
    public Optional<EngineSummary> findCurrentEngine() {
        boolean isTrading = isPrimary() && sessions.stream().anyMatch(SessionStatus::isTrading);
        return replication.isCaughtUp() || isTrading ? engine : Optional.empty();
    }

    public SessionState getSessionState(int sessionId) {
        return findCurrentEngine()
                .map(current -> SessionState.of(this, current, sessionId))
                .orElse(SessionState.UNKNOWN);
    }

    /** A retired session takes no orders, so trading does not depend on it. */
    boolean isRetired(int sessionId) {
        return engine.filter(summary -> summary.retiredSessionIds().contains(sessionId))
                .isPresent();
    }

    /** A session can be journaled without a connection, or the reverse. */
    Map<Integer, String> getVenuesBySessionId() {
        Map<Integer, String> venues = new TreeMap<>();
        sessions.forEach(session -> venues.put(session.sessionId(), session.venue()));
        engine.ifPresent(
                summary -> summary.sessions().forEach(session -> venues.put(session.sessionId(), session.venue())));
        return venues;
    }

    /** Returns why {@code version} cannot be activated now, from what this replica knows about its peers. */
    public Optional<String> findActivationRefusal(int version) {
        if (replication.versions().filter(own -> own.active() >= version).isPresent()) {
            return Optional.empty();
        }
        Map<Integer, Optional<VersionRange>> versionsById = new TreeMap<>();
        versionsById.put(replicaId, replication.versions().map(VersionStatus::supported));
        replication.peers().forEach(peer -> versionsById.put(peer.replicaId(), peer.versions()));
        return versionsById.entrySet().stream()
                .filter(entry ->
                        entry.getValue().filter(range -> range.max() >= version).isEmpty())
                .map(entry -> "replica " + entry.getKey()
                        + entry.getValue().map(range -> " supports " + range).orElse(" is unreachable"))
                .reduce((first, second) -> first + ", " + second)
                .map(replicas -> "every replica must support version " + version + ", but " + replicas);
    }

    /** Omits {@code engine} unless it is current: a replica with a past state may lack the revocation of the asking key. */
    public ReplicaStatus withoutPastState() {
        return new ReplicaStatus(
                replicaId,
                role,
                epoch,
                detail,
                journal,
                isPrimary() ? engine : findCurrentEngine(),
                sessions,
                alarms,
                replication,
                fixSessionIds);
    }

    public ReplicaStatus withAlarm(String alarm) {
        List<String> allAlarms =
                Stream.concat(alarms.stream(), Stream.of(alarm)).toList();
        return new ReplicaStatus(
                replicaId, role, epoch, detail, journal, engine, sessions, allAlarms, replication, fixSessionIds);
    }
}
