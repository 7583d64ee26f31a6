package com.rakestone.simulation.procedure;

import com.rakestone.admin.GroupResult;
import com.rakestone.admin.change.DayRoll;
import com.rakestone.engine.api.Alarm;
import com.rakestone.gateway.Backup;
import com.rakestone.protocol.JournalGenerations;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.simulation.cluster.Operator;
import com.rakestone.simulation.cluster.ReplicaGroup;
import com.rakestone.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The first steps of a restore. */
public final class GroupRestores {
    private GroupRestores() {}

    /** Restores the stopped {@code groups}, and returns once each has replayed its venues' reports, or needs its operator for that. */
    public static void restoreGroups(
            SimulatedCluster cluster, List<ReplicaGroup> groups, Map<Integer, Backup> backupsByGroupId) {
        // Journal generations count seconds, and no operator restores a group twice within one.
        cluster.runFor(Duration.ofSeconds(1));
        groups.forEach(group -> restoreGroup(cluster, group, Objects.requireNonNull(backupsByGroupId.get(group.id()))));
        cluster.runUntil(() -> groups.stream().allMatch(GroupRestores::hasReplayedVenues));
    }

    private static void restoreGroup(SimulatedCluster cluster, ReplicaGroup group, Backup backup) {
        for (GatewayNode replica : group.listVoters()) {
            replica.restoreBackup(backup);
            replica.start();
        }
        if (cluster.getRandom().nextBoolean()) {
            cluster.runUntil(() -> group.findPrimary().isPresent());
            cluster.runFor(Duration.ofMillis(cluster.getRandom().nextInt(30)));
            group.findPrimary().ifPresent(GatewayNode::restart);
        }
    }

    private static boolean hasReplayedVenues(ReplicaGroup group) {
        return group.findPrimary()
                .filter(primary -> primary.getEngine()
                        .hasAppliedColdStart(JournalGenerations.toFirstEpoch(
                                JournalGenerations.fromEpoch(primary.getPrimaryEpoch()))))
                .filter(primary -> !primary.getEngine().isHistoryInDoubt()
                        || primary.getEngine().getSummary().alarms().stream().anyMatch(GroupRestores::awaitsOperator))
                .isPresent();
    }

    /** Repeats the lost opening of {@code tradingDay} in the restored groups that are on an earlier day. */
    public static void openLostDay(SimulatedCluster cluster, int tradingDay) {
        Operator operator = cluster.getOperator();
        new DayRoll(operator.createRequests(cluster.getConfiguration()))
                .repeatOpening(tradingDay, true, false, operator.createOrigin())
                .groupResults()
                .forEach(GroupResult::requireDone);
    }

    public static void awaitReplay(SimulatedCluster cluster, ReplicaGroup group) {
        cluster.runUntil(() -> group.findPrimary()
                .filter(primary -> !primary.getEngine().isHistoryInDoubt())
                .isPresent());
    }

    private static boolean awaitsOperator(Alarm alarm) {
        return alarm.isWaitForLostDay() || alarm.detail().contains("confirm-cancels");
    }
}
