package com.rakestone.gateway.monitoring;

import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.Durability;
import com.rakestone.config.GroupConfiguration;
import com.rakestone.config.Layout;
import java.util.ArrayList;
import java.util.List;

/** The body of {@code /api/cluster}: the replicas that the live page polls. */
record ClusterView(Layout layout, Durability durability, List<ClusterView.Replica> replicas) {
    record Replica(int groupId, int replicaId, String origin) {}

    static ClusterView fromConfiguration(ClusterConfiguration configuration) {
        List<ClusterView.Replica> replicas = new ArrayList<>();
        for (GroupConfiguration group : configuration.groups()) {
            for (int replicaId = 0; replicaId < group.countMembers(); replicaId++) {
                replicas.add(new ClusterView.Replica(
                        group.id(), replicaId, configuration.getPageUrl(group.id(), replicaId)));
            }
        }
        return new ClusterView(configuration.deriveLayout(), configuration.durability(), replicas);
    }
}
