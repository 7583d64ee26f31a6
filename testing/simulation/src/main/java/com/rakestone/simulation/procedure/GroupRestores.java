package com.rakestone.simulation.procedure;

import com.rakestone.gateway.Backup;
import com.rakestone.protocol.JournalGenerations;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.simulation.cluster.ReplicaGroup;
import com.rakestone.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The first steps of a restore. */
public final class GroupRestores {
    private GroupRestores() {}

    /** Restores the stopped {@code groups}, and returns once each has replayed its venues' reports. */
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
                .filter(primary -> !primary.getEngine().isHistoryInDoubt())
                .isPresent();
    }
}
