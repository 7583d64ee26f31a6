package com.rakestone.admin.status;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.EngineSummary;
import com.rakestone.engine.api.HaltTarget;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** The state of one group, why it is not TRADING (the most severe problem first), and its replicas by replica ID. */
public record GroupStatus(int groupId, TradingState state, List<Problem> problems, List<ReplicaStatus> replicas) {
    /** For a group without learners. */
    public static GroupStatus evaluate(int groupId, List<ReplicaStatus> replicas) {
        return evaluate(groupId, replicas.size(), replicas);
    }

    /** The {@code replicas} from {@code listedCount} onwards are learners. */
    public static GroupStatus evaluate(int groupId, int listedCount, List<ReplicaStatus> replicas) {
        List<Problem> problems = new GroupDiagnosis(
                        listedCount, countVoters(replicas, listedCount), replicas, findReference(replicas))
                .listProblems();
        return new GroupStatus(groupId, TradingState.fromProblems(problems), problems, replicas);
    }

    /** Returns the count that the primary reports, else the lowest that any replica does, else {@code listedCount}. */
    public static int countVoters(List<ReplicaStatus> replicas, int listedCount) {
        return findReference(replicas).map(List::of).orElse(replicas).stream()
                .mapToInt(replica -> replica.replication().voterCount())
                .filter(voterCount -> voterCount != 0)
                .min()
                .orElse(listedCount);
    }

    @JsonProperty
    public List<String> reasons() {
        return problems.stream().map(Problem::description).toList();
    }

    /** Returns the primary, unless it did not answer. A deposed one, which may not know that yet, is ignored. */
    public Optional<ReplicaStatus> findPrimary() {
        return findReference(replicas).filter(ReplicaStatus::isPrimary);
    }

    /** Returns the replica that has the group's current orders, halts and alarms. If it is empty, those are unknown. */
    public Optional<ReplicaStatus> findStateSource() {
        return findReference(replicas)
                .filter(replica -> replica.findCurrentEngine().isPresent());
    }

    public Optional<EngineSummary> findCurrentEngine() {
        return findStateSource().flatMap(ReplicaStatus::engine);
    }

    public Optional<Integer> findActiveVersion() {
        return findStateSource()
                .flatMap(source -> source.replication().versions())
                .map(VersionStatus::active);
    }

    public SessionState getSessionState(int sessionId) {
        return findStateSource()
                .map(source -> source.getSessionState(sessionId))
                .orElse(SessionState.UNKNOWN);
    }

    /** Returns the name of the replica's role, or DEPOSED for a primary of an earlier epoch. */
    public String describeRole(ReplicaStatus replica) {
        boolean isDeposed = replica.isPrimary() && !findPrimary().equals(Optional.of(replica));
        return isDeposed ? "DEPOSED" : replica.role().name();
    }

    /** Returns the standby that has applied the most entries. */
    public Optional<ReplicaStatus> findMostCurrentStandby() {
        return replicas.stream()
                .filter(replica -> replica.role() == ReplicaStatus.Role.STANDBY)
                .max(Comparator.comparingLong(replica -> replica.journal().appliedIndex()));
    }

    /** Returns how many committed entries a standby has not applied, by its last heartbeat to the primary. */
    public Optional<Long> findLagEntries(int replicaId) {
        return findPeerOfPrimary(replicaId).map(ReplicationStatus.Peer::lagEntries);
    }

    /** Returns a replica's own measurement of its lag or, if it did not answer, the last one that the primary has. */
    public Optional<Long> findLagMs(ReplicaStatus replica) {
        return replica.isReachable()
                ? replica.replication().lagMs()
                : findPeerOfPrimary(replica.replicaId()).flatMap(ReplicationStatus.Peer::lagMs);
    }

    private Optional<ReplicationStatus.Peer> findPeerOfPrimary(int replicaId) {
        return findPrimary().stream()
                .flatMap(primary -> primary.replication().peers().stream())
                .filter(peer -> peer.replicaId() == replicaId && peer.role() != ReplicaStatus.Role.UNREACHABLE)
                .findFirst();
    }

    /** Returns whether the group is initialized and every replica and session is up, whatever halts are in force. */
    boolean isEveryNodeUp(boolean isAddedGroup) {
        return findPrimary()
                        .filter(primary -> primary.engine()
                                .filter(engine -> isAddedGroup || engine.tradingDay() != 0)
                                .isPresent())
                        // A primary lists no session until it serves, as while it converts an earlier version's state.
                        .filter(primary -> !primary.sessions().isEmpty()
                                || primary.engine().orElseThrow().sessions().stream()
                                        .allMatch(session -> primary.isRetired(session.sessionId())))
                        // Only a command to the running group ends the pause of a restored session.
                        .filter(primary ->
                                primary.engine().orElseThrow().alarms().stream().anyMatch(Alarm::isWaitForLostDay)
                                        || primary.sessions().stream()
                                                .allMatch(session ->
                                                        session.isTrading() || primary.isRetired(session.sessionId())))
                        .isPresent()
                && replicas.stream().filter(ReplicaStatus::isFollower).count() == replicas.size() - 1
                && replicas.stream().allMatch(replica -> replica.replication().isCaughtUp())
                && replicas.stream().map(ReplicaStatus::epoch).distinct().count() == 1;
    }

    public static String describeTarget(HaltTarget target) {
        return (target.scope() + " " + getTargetName(target, List.of())).strip();
    }

    /** Returns the account, symbol, strategy ID or venue of {@code target}. {@code sessions} has the venues' names. */
    public static String getTargetName(HaltTarget target, List<EngineSummary.Session> sessions) {
        return sessions.stream()
                .filter(session -> target.equals(HaltTarget.ofVenue(session.venueId())))
                .map(EngineSummary.Session::venue)
                .findFirst()
                .orElse(target.id() == 0 ? target.name() : Integer.toString(target.id()));
    }

    /** Returns the primary of the highest epoch or, if only the caller cannot reach it, a standby that follows it. */
    private static Optional<ReplicaStatus> findReference(List<ReplicaStatus> replicas) {
        return replicas.stream()
                .filter(replica -> replica.isPrimary() || followsUnreachablePrimary(replica, replicas))
                .max(Comparator.comparingLong(ReplicaStatus::epoch).thenComparing(ReplicaStatus::isPrimary));
    }

    private static boolean followsUnreachablePrimary(ReplicaStatus standby, List<ReplicaStatus> replicas) {
        return standby.replication().isCaughtUp()
                && standby.replication().peers().stream()
                        .filter(peer -> peer.role() == ReplicaStatus.Role.PRIMARY)
                        .anyMatch(primary -> replicas.stream()
                                .anyMatch(replica ->
                                        replica.replicaId() == primary.replicaId() && !replica.isReachable()));
    }
}
