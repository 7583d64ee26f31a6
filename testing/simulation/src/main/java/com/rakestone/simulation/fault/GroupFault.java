package com.rakestone.simulation.fault;

import com.rakestone.simulation.cluster.GatewayNode;
import java.util.List;

/** Faults that only groups with shared limits can notice. */
enum GroupFault implements Fault {
    /** Cuts the target's whole group from every other group. */
    PARTITION_FROM_GROUPS;

    @Override
    public Runnable injectInto(FaultTarget target) {
        setPartitioned(target, true);
        return () -> setPartitioned(target, false);
    }

    @Override
    public boolean isServicePromised() {
        return true;
    }

    private static void setPartitioned(FaultTarget target, boolean isPartitioned) {
        List<GatewayNode> others = target.cluster().getGroups().stream()
                .filter(group -> group.id() != target.getGroup().id())
                .flatMap(group -> group.allGateways().stream())
                .toList();
        target.getGroup()
                .allGateways()
                .forEach(replica -> target.cluster().setPartitioned(replica, others, isPartitioned));
    }
}
