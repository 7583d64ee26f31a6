package com.rakestone.bench.fault;

import com.rakestone.admin.status.ReplicaStatus;
import com.rakestone.admin.status.SessionStatus;
import com.rakestone.admin.status.TakeoverReport;
import com.rakestone.bench.cluster.BenchCluster;
import com.rakestone.bench.cluster.GatewayId;
import com.rakestone.bench.cluster.GatewayNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Polls the gateways' status after a fault, for the takeover and for the rejoin of each target. */
final class RecoveryWatch {
    private final BenchCluster cluster;
    private final List<GatewayNode> targets;
    private final long previousEpoch;
    private final long injectionTimeNs;
    private final Consumer<String> output;
    private final Map<GatewayId, Long> rejoinTimesNs = new HashMap<>();

    /** The primary's commit index at the previous poll. Under load, a standby never equals the current one. */
    private final Map<GatewayId, Long> catchUpIndexes = new HashMap<>();

    private Optional<FaultRecord.Takeover> takeover = Optional.empty();

    RecoveryWatch(
            BenchCluster cluster,
            List<GatewayNode> targets,
            long previousEpoch,
            long injectionTimeNs,
            Consumer<String> output) {
        this.cluster = cluster;
        this.targets = targets;
        this.previousEpoch = previousEpoch;
        this.injectionTimeNs = injectionTimeNs;
        this.output = output;
    }

    /** Returns whether the first target's group has had a takeover. */
    boolean pollTakeover() {
        if (takeover.isEmpty()) {
            findTradingPrimary(targets.get(0))
                    .filter(primary -> primary.epoch() > previousEpoch)
                    .ifPresent(this::recordTakeover);
        }
        return takeover.isPresent();
    }

    /** Returns whether every target has rejoined, or has crashed and never will. */
    boolean pollRejoin(long undoTimeNs) {
        for (GatewayNode target : targets) {
            if (!rejoinTimesNs.containsKey(target.getId()) && isCaughtUp(target)) {
                rejoinTimesNs.put(target.getId(), System.nanoTime());
                output.accept(target.getId() + " caught up " + getElapsedMs(undoTimeNs) + " ms after the fault ended");
            }
        }
        pollTakeover();
        return targets.stream()
                .allMatch(target -> rejoinTimesNs.containsKey(target.getId()) || target.hasExitedByItself());
    }

    Optional<FaultRecord.Takeover> getTakeover() {
        return takeover;
    }

    Map<GatewayId, Long> getRejoinTimesNs() {
        return Map.copyOf(rejoinTimesNs);
    }

    /** A target that is the primary, still or again, counts as caught up. */
    private boolean isCaughtUp(GatewayNode target) {
        ReplicaStatus primary = findTradingPrimary(target).orElse(null);
        if (primary == null) {
            return false;
        }
        Long catchUpIndex = catchUpIndexes.put(target.getId(), primary.journal().commitIndex());
        ReplicaStatus status = target.getStatus();
        return catchUpIndex != null
                && (status.isFollower() || status.isPrimary())
                && status.epoch() == primary.epoch()
                && status.journal().appliedIndex() >= catchUpIndex;
    }

    private Optional<ReplicaStatus> findTradingPrimary(GatewayNode member) {
        return cluster.getGroupStatus(member.getGroupId())
                .findPrimary()
                .filter(primary -> primary.sessions().stream().allMatch(SessionStatus::isTrading));
    }

    private void recordTakeover(ReplicaStatus primary) {
        // Another takeover can have followed the first one since the previous poll.
        long inDoubtCount = cluster.getGroupStatus(targets.get(0).getGroupId()).replicas().stream()
                .flatMap(replica -> replica.replication().takeovers().stream())
                .filter(report -> report.epoch() > previousEpoch)
                .mapToLong(TakeoverReport::inDoubtCount)
                .max()
                .orElse(0);
        takeover = Optional.of(new FaultRecord.Takeover(System.nanoTime(), inDoubtCount));
        output.accept("takeover in " + getElapsedMs(injectionTimeNs) + " ms: replica " + primary.replicaId()
                + " is the primary of epoch " + primary.epoch() + "; it checked " + inDoubtCount
                + " unanswered requests with the venues");
    }

    private static long getElapsedMs(long sinceTimeNs) {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - sinceTimeNs);
    }
}
