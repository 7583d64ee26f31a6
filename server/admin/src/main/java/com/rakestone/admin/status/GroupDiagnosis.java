package com.rakestone.admin.status;

import static com.rakestone.admin.status.EngineProblems.formatResumeCommand;
import static com.rakestone.admin.status.EngineProblems.prefixText;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.EngineSummary;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.protocol.sbe.HaltScope;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Finds why a group is not TRADING. A status that was redacted for the live page has empty texts, which are omitted.
 *
 * @param reference the primary, or a standby that follows it; empty if no primary is known
 */
record GroupDiagnosis(
        int listedCount, int voterCount, List<ReplicaStatus> replicas, Optional<ReplicaStatus> reference) {
    private static final String WAIT_STEP =
            "repeat rakestone status; if the lag does not fall, read the log of replica ";

    /** Returns every condition that needs attention, the most severe first. */
    List<Problem> listProblems() {
        List<Problem> problems = new ArrayList<>(findOutage().stream().toList());
        reference.ifPresent(source -> source.findCurrentEngine()
                .ifPresent(engine -> problems.addAll(EngineProblems.listProblems(source, engine))));
        MixedReleases.findProblem(replicas).ifPresent(problems::add);
        if (voterCount != listedCount) {
            problems.add(new Problem(
                    Problem.Severity.WARNING,
                    "the group has " + voterCount + " voters, and the configuration lists " + listedCount + " replicas",
                    "rakestone change-voters, or list the voters in cluster.toml"));
        }
        for (ReplicaStatus replica : replicas) {
            findReplicaProblem(replica).ifPresent(problems::add);
            replica.alarms()
                    .forEach(alarm -> problems.add(new Problem(
                            Problem.Severity.WARNING,
                            "replica " + replica.replicaId() + " alarm" + prefixText(": ", alarm),
                            "read the log of replica " + replica.replicaId())));
        }
        problems.sort(Comparator.comparing(Problem::severity));
        return problems;
    }

    /** Returns why the group admits no new order, or is not known to. */
    private Optional<Problem> findOutage() {
        return reference.isPresent() ? findOutageWithPrimary(reference.get()) : describeMissingPrimary();
    }

    private Optional<Problem> describeMissingPrimary() {
        List<ReplicaStatus> reachable = replicas.stream()
                .limit(voterCount)
                .filter(ReplicaStatus::isReachable)
                .toList();
        return createOutage(
                switch (reachable.size()) {
                    case 0 -> "no primary or standby answers, so the state is unknown";
                    case 1 ->
                        "no primary: " + describeQuorum() + " are needed, and only replica "
                                + reachable.get(0).replicaId() + " answers";
                    default ->
                        "no primary: " + describeQuorum() + " must be recovered and reach each other to elect one";
                },
                "start or reconnect the replicas; to cancel working orders, rakestone venue cancel-all --direct, or a FIX venue's own facility");
    }

    private String describeQuorum() {
        return switch (voterCount) {
            case 5 -> "three of five replicas";
            case 4 -> "three of four replicas";
            default -> "two of three replicas";
        };
    }

    private Optional<Problem> findOutageWithPrimary(ReplicaStatus source) {
        if (source.replication().isCommitStalled()) {
            return createOutage(
                    "nothing commits: " + describeQuorum() + " must be able to sync their journals",
                    "repair or start the replicas that are named below");
        }
        EngineSummary engine = source.findCurrentEngine().orElse(null);
        if (engine == null) {
            return createOutage("the primary has not caught up yet", WAIT_STEP + source.replicaId());
        }
        return findAlarmOutage(
                        engine,
                        Alarm.Kind.HISTORY_IN_DOUBT,
                        engine.alarms().stream().anyMatch(Alarm::isUnconfirmedRestore)
                                ? "new orders are blocked until the restore is confirmed"
                                : "no strategy is served, because the journal may be incomplete")
                .or(() -> findDayOutage(engine))
                .or(() -> findFirmHalt(engine))
                .or(() -> findAlarmOutage(engine, Alarm.Kind.LOW_DISK_SPACE, "the primary is low on disk space"))
                .or(() -> findSessionOutage(source))
                .or(() -> findHaltOutage(engine));
    }

    private static Optional<Problem> findAlarmOutage(EngineSummary engine, Alarm.Kind kind, String description) {
        return engine.alarms().stream()
                .filter(alarm -> alarm.kind() == kind)
                .findFirst()
                .flatMap(alarm -> createOutage(
                        description, EngineProblems.describeAlarm(alarm, "NAME").nextStep()));
    }

    private static Optional<Problem> findDayOutage(EngineSummary engine) {
        String description = "the trading day is not open";
        return switch (engine.dayState()) {
            case OPEN -> Optional.empty();
            case CLOSED -> createOutage(description, "rakestone day open");
            case CLOSING ->
                createOutage(
                        description, "rakestone day close; for a dead venue, rakestone session detach --venue NAME");
        };
    }

    private static Optional<Problem> findFirmHalt(EngineSummary engine) {
        return engine.halts().stream().anyMatch(halt -> halt.target().equals(HaltTarget.FIRM))
                ? createOutage("new orders are blocked for the whole firm", formatResumeCommand(HaltScope.FIRM, ""))
                : Optional.empty();
    }

    private static Optional<Problem> findHaltOutage(EngineSummary engine) {
        return engine.isEveryOrderHalted()
                ? createOutage(
                        "new orders are blocked: together, the halts cover every order",
                        "rakestone resume, with the scope of a halt")
                : Optional.empty();
    }

    private static Optional<Problem> findSessionOutage(ReplicaStatus source) {
        Map<SessionState, List<String>> venuesByState = source.getVenuesBySessionId().entrySet().stream()
                .filter(session -> !source.isRetired(session.getKey()))
                .collect(Collectors.groupingBy(
                        session -> source.getSessionState(session.getKey()),
                        TreeMap::new,
                        Collectors.mapping(Map.Entry::getValue, Collectors.toList())));
        if (venuesByState.containsKey(SessionState.UP)) {
            return Optional.empty();
        }
        String states = venuesByState.entrySet().stream()
                .flatMap(entry -> entry.getValue().stream().map(venue -> venue + " " + entry.getKey()))
                .distinct()
                .collect(Collectors.joining(", "));
        boolean hasHalt =
                venuesByState.containsKey(SessionState.KILLED) || venuesByState.containsKey(SessionState.HALTED);
        String step = venuesByState.keySet().equals(Set.of(SessionState.CLOSED))
                ? "wait for the trading hours of a venue"
                : "restore one of the sessions";
        return createOutage(
                "no venue session takes orders" + prefixText(": ", states),
                hasHalt ? formatResumeCommand(HaltScope.VENUE, "") : step);
    }

    private static Optional<Problem> createOutage(String description, String nextStep) {
        return Optional.of(new Problem(Problem.Severity.OUTAGE, description, nextStep));
    }

    private Optional<Problem> findReplicaProblem(ReplicaStatus replica) {
        int replicaId = replica.replicaId();
        return findReplicaCondition(replica)
                .map(condition -> new Problem(
                        Problem.Severity.WARNING,
                        (replicaId < listedCount ? "replica " : "learner ") + replicaId + " is " + condition,
                        selectReplicaStep(replica)));
    }

    private String selectReplicaStep(ReplicaStatus replica) {
        int replicaId = replica.replicaId();
        if (!replica.isReachable()) {
            return "read the log of replica " + replicaId + ", then start or reconnect it";
        }
        return replicas.stream()
                .limit(voterCount)
                .filter(peer -> replica.role() == ReplicaStatus.Role.RECOVERING && !peer.isReachable())
                .findFirst()
                .map(peer -> "start or reconnect replica " + peer.replicaId() + "; if it is lost, rakestone force-join")
                .orElse(WAIT_STEP + replicaId);
    }

    private Optional<String> findReplicaCondition(ReplicaStatus replica) {
        String detail = prefixText(": ", replica.detail());
        long primaryEpoch = reference.orElse(replica).epoch();
        if (!replica.isPrimary() && !replica.isFollower()) {
            return Optional.of(replica.role() + detail);
        }
        if (replica.epoch() != primaryEpoch) {
            return Optional.of("in epoch " + replica.epoch() + ", the primary in " + primaryEpoch
                    + (replica.role() == ReplicaStatus.Role.LEARNER ? detail : ""));
        }
        return replica.replication().isCaughtUp() ? Optional.empty() : Optional.of("not caught up" + detail);
    }
}
