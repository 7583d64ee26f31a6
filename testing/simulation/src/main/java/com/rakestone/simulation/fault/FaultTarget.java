package com.rakestone.simulation.fault;

import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.simulation.cluster.Node;
import com.rakestone.simulation.cluster.ReplicaGroup;
import com.rakestone.simulation.cluster.SimulatedCluster;
import com.rakestone.simulation.cluster.StrategyNode;
import com.rakestone.simulation.cluster.VenueNode;
import java.util.random.RandomGenerator;

/**
 * Where a fault is injected.
 *
 * @param other a node that has a connection with {@code gateway}
 */
public record FaultTarget(SimulatedCluster cluster, FaultModel model, GatewayNode gateway, Node other) {
    RandomGenerator getRandom() {
        return cluster.getRandom();
    }

    ReplicaGroup getGroup() {
        return cluster.getGroup(gateway.getGroupId());
    }

    VenueNode pickVenue() {
        return Choices.pickElement(getRandom(), cluster.getVenues());
    }

    StrategyNode pickStrategy() {
        return Choices.pickElement(getRandom(), cluster.getStrategies());
    }
}
