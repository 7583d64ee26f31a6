package com.rakestone.bench.cluster;

/** Identifies one gateway of a cluster. */
public record GatewayId(int groupId, int replicaId) {
    @Override
    public String toString() {
        return "gateway-" + groupId + "-" + replicaId;
    }
}
