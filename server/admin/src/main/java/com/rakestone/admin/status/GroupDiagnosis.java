package com.rakestone.admin.status;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.AllocationSummary;
import com.rakestone.engine.api.EngineSummary;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.ResultData;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Finds why a group is not TRADING. A status that was redacted for the live page has empty texts, which are omitted.
 *
 * @param reference the primary, or a standby that follows it; empty if no primary is known
 */
record GroupDiagnosis(List<ReplicaStatus> replicas, Optional<ReplicaStatus> reference) {
    /** Returns why the group admits no new order, or is not known to. */
    Optional<String> findOutage() {
        return reference.isPresent() ? findOutageWithPrimary(reference.get()) : Optional.of(describeMissingPrimary());
    }

    /** Returns every condition that needs attention, the outage first. */
    List<String> listReasons() {
        List<String> reasons = new ArrayList<>(findOutage().stream().toList());
        reference.ifPresent(
                source -> source.findCurrentEngine().ifPresent(engine -> addEngineReasons(reasons, source, engine)));
        for (ReplicaStatus replica : replicas) {
            String subject = "replica " + replica.replicaId();
            findReplicaProblem(replica).ifPresent(problem -> reasons.add(subject + " is " + problem));
            replica.alarms().forEach(alarm -> reasons.add(subject + " alarm" + prefixText(": ", alarm)));
        }
        return reasons;
    }

    private String describeMissingPrimary() {
        List<ReplicaStatus> reachable =
                replicas.stream().filter(ReplicaStatus::isReachable).toList();
        return switch (reachable.size()) {
            case 0 -> "no primary or standby answers, so the state is unknown";
            case 1 ->
                "no primary: two of three replicas are needed, and only replica "
                        + reachable.get(0).replicaId() + " answers";
            default -> "no primary: two of three replicas must be recovered and reach each other to elect one";
        };
    }

    private static Optional<String> findOutageWithPrimary(ReplicaStatus source) {
        EngineSummary engine = source.findCurrentEngine().orElse(null);
        if (engine == null) {
            return Optional.of("the primary has not caught up yet");
        }
        if (engine.alarms().stream().anyMatch(alarm -> alarm.kind() == Alarm.Kind.HISTORY_IN_DOUBT)) {
            return Optional.of("no strategy is served, because the journal may be incomplete");
        }
        if (engine.dayState() != EngineSummary.DayState.OPEN) {
            return Optional.of("the trading day is not open");
        }
        if (engine.halts().stream().anyMatch(halt -> halt.target().equals(HaltTarget.FIRM))) {
            return Optional.of("new orders are blocked");
        }
        if (engine.alarms().stream().anyMatch(alarm -> alarm.kind() == Alarm.Kind.LOW_DISK_SPACE)) {
            return Optional.of("the primary is low on disk space");
        }
        boolean hasSessionUp = getVenuesBySessionId(source, engine).keySet().stream()
                .anyMatch(sessionId -> SessionState.of(source, sessionId) == SessionState.UP);
        return hasSessionUp ? Optional.empty() : Optional.of("no venue session is up");
    }

    private static void addEngineReasons(List<String> reasons, ReplicaStatus source, EngineSummary engine) {
        engine.halts().forEach(halt -> reasons.add(describeHalt(halt, engine)));
        engine.alarms().forEach(alarm -> reasons.add("alarm " + alarm.kind() + prefixText(": ", alarm.detail())));
        engine.allocations().peers().stream()
                .filter(AllocationSummary.Peer::hasPendingCut)
                .forEach(peer -> reasons.add("a limit cut is PENDING until group " + peer.groupId() + " confirms it"));
        getVenuesBySessionId(source, engine).forEach((sessionId, venue) -> {
            SessionState state = SessionState.of(source, sessionId);
            if (state != SessionState.UP) {
                reasons.add("session " + sessionId + " to " + venue
                        + (state == SessionState.BREAK ? " has a break" : " is down"));
            }
        });
    }

    /** A session can be journaled without a connection, or the reverse. */
    private static Map<Integer, String> getVenuesBySessionId(ReplicaStatus source, EngineSummary engine) {
        Map<Integer, String> venues = new TreeMap<>();
        source.sessions().forEach(session -> venues.put(session.sessionId(), session.venue()));
        engine.sessions().forEach(session -> venues.put(session.sessionId(), session.venue()));
        return venues;
    }

    private static String describeHalt(ResultData.ActiveHalt halt, EngineSummary engine) {
        return halt.target().scope()
                + prefixText(" ", GroupStatus.getTargetName(halt.target(), engine.sessions()))
                + (halt.isKill() ? " killed" : " halted")
                + prefixText(" by ", halt.attribution().describeAuthor())
                + prefixText(": ", halt.attribution().reason());
    }

    private Optional<String> findReplicaProblem(ReplicaStatus replica) {
        String detail = prefixText(": ", replica.detail());
        long primaryEpoch = reference.orElse(replica).epoch();
        if (!replica.isPrimary() && replica.role() != ReplicaStatus.Role.STANDBY) {
            return Optional.of(replica.role() + detail);
        }
        if (replica.epoch() != primaryEpoch) {
            return Optional.of("in epoch " + replica.epoch() + ", the primary in " + primaryEpoch);
        }
        return replica.replication().isCaughtUp() ? Optional.empty() : Optional.of("not caught up" + detail);
    }

    private static String prefixText(String prefix, String text) {
        return text.isEmpty() ? "" : prefix + text;
    }
}
