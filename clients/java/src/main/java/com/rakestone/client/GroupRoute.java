package com.rakestone.client;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;

/**
 * One gateway group and the venues that a strategy reaches through it.
 *
 * @param replicaAddresses the strategy port of each replica
 * @param venueIds venue IDs by venue name
 */
public record GroupRoute(int groupId, List<InetSocketAddress> replicaAddresses, Map<String, Integer> venueIds) {
    public GroupRoute {
        if (replicaAddresses.isEmpty()) {
            throw new IllegalArgumentException("replicaAddresses of group " + groupId + " is empty");
        }
        replicaAddresses = List.copyOf(replicaAddresses);
        venueIds = Map.copyOf(venueIds);
    }
}
