package com.rakestone.simulation.operator;

import com.rakestone.simulation.cluster.ClusterListener;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.simulation.cluster.ReplicaGroup;
import com.rakestone.simulation.cluster.SimulatedCluster;
import java.util.IdentityHashMap;

/** Detects that a group has journaled a cold start in an epoch after the one in which this listener was created. */
final class ColdStartDetector implements ClusterListener {
    private final IdentityHashMap<ReplicaGroup, Long> initialEpochs = new IdentityHashMap<>();
    private boolean hasColdStart;

    ColdStartDetector(SimulatedCluster cluster) {
        cluster.getGroups()
                .forEach(group -> initialEpochs.put(
                        group,
                        group.findPrimary().map(GatewayNode::getPrimaryEpoch).orElse(0L)));
    }

    @Override
    public void onStep() {
        initialEpochs.forEach((group, epoch) -> hasColdStart |= group.findPrimary()
                .filter(primary -> primary.getEngine().hasAppliedColdStart(epoch + 1))
                .isPresent());
    }

    boolean hasColdStart() {
        return hasColdStart;
    }
}
