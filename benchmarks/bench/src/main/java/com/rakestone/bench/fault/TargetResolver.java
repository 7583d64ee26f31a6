package com.rakestone.bench.fault;

import com.rakestone.admin.status.ReplicaStatus;
import com.rakestone.bench.cluster.BenchCluster;
import com.rakestone.bench.cluster.GatewayNode;
import java.util.List;

/** Finds the gateways that a fault's target names at this moment. */
final class TargetResolver {
    private final BenchCluster cluster;
    private final Fault fault;
    private List<GatewayNode> targets = List.of();
    private long epoch;

    TargetResolver(BenchCluster cluster, Fault fault) {
        this.cluster = cluster;
        this.fault = fault;
    }

    /** Returns false if no gateway has the role yet, for example during an election. */
    boolean tryResolve() {
        List<GatewayNode> candidates = cluster.getGateways().stream()
                .filter(gateway -> fault.target().includesGroup(gateway.getGroupId()))
                .toList();
        List<ReplicaStatus> replicas =
                cluster.getGroupStatus(candidates.get(0).getGroupId()).replicas();
        epoch = replicas.stream().mapToLong(ReplicaStatus::epoch).max().orElseThrow();
        targets = fault.target().role() == FaultTarget.TargetRole.ALL || fault.action() == FaultAction.KILL_ALL
                ? candidates
                : replicas.stream()
                        .filter(this::hasTargetRole)
                        .limit(1)
                        .map(replica -> candidates.get(replica.replicaId()))
                        .toList();
        return !targets.isEmpty();
    }

    List<GatewayNode> getTargets() {
        return targets;
    }

    /** Returns the highest epoch in the first target's group. */
    long getEpoch() {
        return epoch;
    }

    /** A deposed primary may not know that yet, so the primary must also be in the highest epoch. */
    private boolean hasTargetRole(ReplicaStatus replica) {
        return fault.target().role() == FaultTarget.TargetRole.PRIMARY
                ? replica.role() == ReplicaStatus.Role.PRIMARY && replica.epoch() == epoch
                : replica.role() == ReplicaStatus.Role.STANDBY;
    }
}
