package com.rakestone.gateway.monitoring;

import com.rakestone.admin.status.ClusterStatus;
import com.rakestone.admin.status.GroupStatus;
import com.rakestone.admin.status.Problem;
import com.rakestone.admin.status.ReplicaStatus;
import com.rakestone.admin.status.TakeoverReport;
import com.rakestone.admin.status.TradingState;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.gateway.metrics.Sample;
import java.util.List;
import java.util.Optional;

/**
 * The body of {@code /api/status}: what the live page draws. Its states and problems are those of {@code rakestone
 * status}. An empty value is unknown.
 */
record PageView(TradingState state, List<Group> groups) {
    /** If the group is NOT_TRADING, the first problem is the cause. {@code limits} needs the view key. */
    record Group(
            int groupId,
            TradingState state,
            List<Problem> problems,
            List<Replica> replicas,
            Optional<TradingView> trading,
            Optional<LimitsView> limits) {}

    record Replica(int replicaId, String role, Optional<ReplicaDetails> details) {}

    record ReplicaDetails(
            String detail,
            long epoch,
            long appliedIndex,
            Optional<Long> lagMs,
            long freeDiskBytes,
            boolean isDiskSpaceLow,
            List<TakeoverReport> takeovers) {}

    static PageView fromSamples(ClusterConfiguration configuration, List<GroupSamples> groups) {
        ClusterStatus status = ClusterStatus.evaluate(
                configuration, groups.stream().map(GroupSamples::status).toList());
        return new PageView(
                status.state(),
                groups.stream().map(group -> createGroup(group, groups)).toList());
    }

    private static Group createGroup(GroupSamples group, List<GroupSamples> allGroups) {
        GroupStatus status = group.status();
        return new Group(
                status.groupId(),
                status.state(),
                status.problems(),
                status.replicas().stream()
                        .map(replica -> new Replica(
                                replica.replicaId(),
                                status.describeRole(replica),
                                group.views()
                                        .get(replica.replicaId())
                                        .map(view -> createDetails(status, view.sample()))))
                        .toList(),
                group.findStateSource().map(source -> TradingView.fromSource(status, source.sample())),
                group.findStateSource()
                        .filter(source -> source.exposures().isPresent())
                        .map(source -> LimitsView.sumGroups(source.hasSharedAccounts() ? allGroups : List.of(group))));
    }

    private static ReplicaDetails createDetails(GroupStatus group, Sample sample) {
        ReplicaStatus status = sample.status();
        return new ReplicaDetails(
                status.detail(),
                status.epoch(),
                status.journal().appliedIndex(),
                group.findLagMs(status),
                sample.freeDiskBytes(),
                sample.isDiskSpaceLow(),
                status.replication().takeovers());
    }
}
