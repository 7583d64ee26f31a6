package com.rakestone.storage;

/** The replica that a data directory belongs to. */
public record ReplicaIdentity(long clusterId, int groupId, int replicaId) {
    @Override
    public String toString() {
        return "cluster %016x, group %d, replica %d".formatted(clusterId, groupId, replicaId);
    }
}
