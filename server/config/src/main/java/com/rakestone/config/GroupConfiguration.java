package com.rakestone.config;

import com.rakestone.config.toml.InvalidSettingException;
import com.rakestone.config.toml.Range;
import java.util.List;
import java.util.function.UnaryOperator;

/** Three replicas that share one journal. {@code replicas} is indexed by replica ID. */
public record GroupConfiguration(
        @Range(min = 1, max = ClusterConfiguration.MAX_ID) int id, List<ReplicaConfiguration> replicas) {
    public static final int REPLICA_COUNT = 3;

    public GroupConfiguration {
        replicas = List.copyOf(replicas);
        if (replicas.size() != REPLICA_COUNT) {
            throw new InvalidSettingException(
                    "replicas", "group " + id + " has " + replicas.size() + " replicas; expected " + REPLICA_COUNT);
        }
    }

    public ReplicaConfiguration getReplica(int replicaId) {
        return replicas.get(checkReplicaId(replicaId));
    }

    /** Returns {@code replicaId} if it is valid. */
    public static int checkReplicaId(int replicaId) {
        if (replicaId < 0 || replicaId >= REPLICA_COUNT) {
            throw new InvalidInputException("replica " + replicaId + " is not 0, 1 or 2");
        }
        return replicaId;
    }

    GroupConfiguration mapAddresses(UnaryOperator<Address> mapper) {
        return new GroupConfiguration(
                id,
                replicas.stream().map(replica -> replica.mapAddresses(mapper)).toList());
    }
}
