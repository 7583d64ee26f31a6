package com.rakestone.gateway.admin;

import com.rakestone.admin.AdminRequest.LoadSessions;
import com.rakestone.admin.GroupCommands;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.ReplicaConfiguration;
import com.rakestone.gateway.state.HeapBudget;
import com.rakestone.transport.ClusterSecret;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * What one replica's {@link AdminAgent} serves.
 *
 * @param initialData called on the admin thread, and only if this replica has to initialize a new group
 * @param sessionLoader serves {@link LoadSessions}, and returns the IDs of the loaded sessions
 */
public record AdminOptions(
        ClusterConfiguration configuration,
        int groupId,
        int replicaId,
        ClusterSecret secret,
        Supplier<InitialData> initialData,
        Function<LoadSessions.Mode, List<Integer>> sessionLoader,
        HeapBudget heap,
        int maxVersion) {
    InetSocketAddress getBindAddress() {
        ReplicaConfiguration replica = configuration.getGroup(groupId).getReplica(replicaId);
        return replica.adminAddress().toBindAddress(replica.bindHost());
    }

    List<ReplicaConfiguration> getReplicas() {
        return configuration.getGroup(groupId).replicas();
    }

    GroupCommands createGroupCommands() {
        return new GroupCommands(configuration, groupId);
    }
}
