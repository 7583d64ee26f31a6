package com.rakestone.admin.status;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.AllocationSummary;
import com.rakestone.engine.api.EngineSummary;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.ResultData;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** The state of one group, the reasons why it is not TRADING, and its replicas by replica ID. */
public record GroupStatus(int groupId, TradingState state, List<String> reasons, List<ReplicaStatus> replicas) {
    /** Replicas answer at slightly different times, so a lag of about a second at peak load is not reported. */
    private static final long MAX_STANDBY_LAG_ENTRIES = 500_000;

    public static GroupStatus evaluate(int groupId, List<ReplicaStatus> replicas) {
        Optional<ReplicaStatus> primary = findPrimary(replicas);
        Optional<String> outage = primary.isPresent() ? findOutage(primary.get()) : Optional.of("no primary");
        List<String> reasons = new ArrayList<>(outage.stream().toList());
        primary.ifPresent(status -> addPrimaryReasons(reasons, status));
        replicas.forEach(replica -> addReplicaReasons(reasons, replica, primary.orElse(replica)));
        TradingState stateWithoutOutage = reasons.isEmpty() ? TradingState.TRADING : TradingState.DEGRADED;
        return new GroupStatus(
                groupId, outage.isPresent() ? TradingState.NOT_TRADING : stateWithoutOutage, reasons, replicas);
    }

    /** Returns the primary with the highest epoch, since a deposed one may not know that yet. */
    public Optional<ReplicaStatus> findPrimary() {
        return findPrimary(replicas);
    }

    /** Returns the standby that has applied the most entries. */
    public Optional<ReplicaStatus> findMostCurrentStandby() {
        return replicas.stream()
                .filter(replica -> replica.role() == ReplicaStatus.Role.STANDBY)
                .max(Comparator.comparingLong(replica -> replica.journal().appliedIndex()));
    }

    /** Returns how many committed entries a standby has not applied, by its last heartbeat to the primary. */
    public Optional<Long> findLagEntries(int replicaId) {
        return findPrimary().stream()
                .flatMap(primary -> primary.replication().peers().stream())
                .filter(peer -> peer.replicaId() == replicaId && peer.role() != ReplicaStatus.Role.UNREACHABLE)
                .map(ReplicationStatus.Peer::lagEntries)
                .findFirst();
    }

    /** Returns whether the group is initialized and every replica and session is up, whatever halts are in force. */
    boolean isEveryNodeUp() {
        return findPrimary()
                        .filter(primary -> primary.engine()
                                .filter(engine -> engine.tradingDay() != 0)
                                .isPresent())
                        .filter(primary -> primary.sessions().stream().allMatch(SessionStatus::isTrading))
                        .isPresent()
                && replicas.stream()
                                .filter(replica -> replica.role() == ReplicaStatus.Role.STANDBY)
                                .count()
                        == replicas.size() - 1
                && replicas.stream().map(ReplicaStatus::epoch).distinct().count() == 1;
    }

    private static Optional<ReplicaStatus> findPrimary(List<ReplicaStatus> replicas) {
        return replicas.stream()
                .filter(replica -> replica.role() == ReplicaStatus.Role.PRIMARY)
                .max(Comparator.comparingLong(ReplicaStatus::epoch));
    }

    private static Optional<String> findOutage(ReplicaStatus primary) {
        EngineSummary engine = primary.engine().orElse(null);
        if (engine == null || engine.dayState() != EngineSummary.DayState.OPEN) {
            return Optional.of("the trading day is not open");
        }
        if (engine.halts().stream().anyMatch(halt -> halt.target().equals(HaltTarget.FIRM))) {
            return Optional.of("new orders are blocked");
        }
        if (engine.sessions().stream().anyMatch(EngineSummary.Session::hasBreak)) {
            return Optional.of("a venue break needs an operator");
        }
        if (engine.alarms().stream().anyMatch(alarm -> alarm.kind() == Alarm.Kind.LOW_DISK_SPACE)) {
            return Optional.of("the primary is low on disk space");
        }
        return primary.sessions().stream().anyMatch(SessionStatus::isTrading)
                ? Optional.empty()
                : Optional.of("no venue session is up");
    }

    private static void addPrimaryReasons(List<String> reasons, ReplicaStatus primary) {
        primary.engine().ifPresent(engine -> {
            engine.halts().forEach(halt -> reasons.add(describeHalt(halt)));
            engine.alarms().forEach(alarm -> reasons.add("alarm " + alarm.kind() + ": " + alarm.detail()));
            engine.allocations().peers().stream()
                    .filter(AllocationSummary.Peer::hasPendingCut)
                    .forEach(peer ->
                            reasons.add("a limit cut is PENDING until group " + peer.groupId() + " confirms it"));
        });
        for (SessionStatus session : primary.sessions()) {
            if (!session.isTrading()) {
                reasons.add("session " + session.sessionId() + " to " + session.venue() + " is down");
            }
        }
    }

    public static String describeTarget(HaltTarget target) {
        return (target.scope() + " " + (target.id() == 0 ? target.name() : target.id())).strip();
    }

    private static String describeHalt(ResultData.ActiveHalt halt) {
        String subject = describeTarget(halt.target());
        String reason = halt.attribution().reason();
        return subject
                + (halt.isKill() ? " killed by " : " halted by ")
                + halt.attribution().author()
                + (reason.isEmpty() ? "" : ": " + reason);
    }

    private static void addReplicaReasons(List<String> reasons, ReplicaStatus replica, ReplicaStatus primary) {
        String subject = "replica " + replica.replicaId();
        long lag = primary.journal().commitIndex() - replica.journal().appliedIndex();
        if (replica.role() != ReplicaStatus.Role.PRIMARY && replica.role() != ReplicaStatus.Role.STANDBY) {
            reasons.add(
                    subject + " is " + replica.role() + (replica.detail().isEmpty() ? "" : ": " + replica.detail()));
        } else if (replica.epoch() != primary.epoch()) {
            reasons.add(subject + " is in epoch " + replica.epoch() + ", the primary in " + primary.epoch());
        } else if (lag > MAX_STANDBY_LAG_ENTRIES) {
            reasons.add(subject + " is " + lag + " entries behind");
        }
        replica.alarms().forEach(alarm -> reasons.add(subject + " alarm: " + alarm));
    }
}
