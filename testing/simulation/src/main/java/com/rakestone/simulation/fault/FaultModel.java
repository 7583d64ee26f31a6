package com.rakestone.simulation.fault;

import com.rakestone.config.Durability;
import com.rakestone.protocol.sbe.ReplicaRole;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.simulation.cluster.SimulatedCluster;
import com.rakestone.storage.memory.MemoryDisk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps faults within the fault model: at most a minority of a group's voters is faulty at a time. A replica is faulty from
 * losing data that it may have acknowledged until it completes recovery. A learner acknowledges nothing.
 */
public final class FaultModel {
    private final boolean isMemoryDurability;
    private final SimulatedCluster cluster;
    private final Set<GatewayNode> faultyReplicas = new LinkedHashSet<>();
    /** Has one element for each unrepaired fault that may make its replica lose data. */
    private final List<GatewayNode> affectedReplicas = new ArrayList<>();

    private final Map<String, MemoryDisk> backupsByHost = new HashMap<>();

    FaultModel(SimulatedCluster cluster) {
        this.cluster = cluster;
        isMemoryDurability = cluster.getConfiguration().durability() == Durability.MEMORY;
        cluster.getGroups().forEach(group -> group.replicas().forEach(this::takeBackup));
    }

    /** Injects a fault that may stop {@code gateway} uncleanly. Returns its repair, or null if it is not allowed. */
    public @Nullable Runnable injectCrash(GatewayNode gateway, Runnable injection, Runnable repair) {
        if (isMemoryDurability) {
            return injectDataLoss(gateway, injection, repair);
        }
        injection.run();
        return repair;
    }

    /** Injects a fault that makes {@code gateway} faulty. Returns its repair, or null if too many peers are faulty. */
    public @Nullable Runnable injectDataLoss(GatewayNode gateway, Runnable injection, Runnable repair) {
        if (!mayLoseData(gateway)) {
            return null;
        }
        faultyReplicas.add(gateway);
        affectedReplicas.add(gateway);
        injection.run();
        return () -> {
            affectedReplicas.remove(gateway);
            repair.run();
        };
    }

    boolean tryReplaceReplica(GatewayNode old, Supplier<GatewayNode> replacement) {
        if (!mayLoseData(old)) {
            return false;
        }
        GatewayNode gateway = replacement.get();
        faultyReplicas.add(gateway);
        takeBackup(gateway);
        return true;
    }

    /** A group that changes its voters may have three at any time. */
    int getMaxFaultCount(List<GatewayNode> voters) {
        return cluster.getOptions().changesVoters ? 1 : voters.size() / 2;
    }

    boolean allowsOverlappingCrashes() {
        return !isMemoryDurability;
    }

    void takeBackup(GatewayNode gateway) {
        backupsByHost.put(gateway.getHost(), gateway.getDisk().getFiles().copy());
    }

    MemoryDisk getBackup(GatewayNode gateway) {
        return Objects.requireNonNull(backupsByHost.get(gateway.getHost()));
    }

    private boolean mayLoseData(GatewayNode gateway) {
        if (gateway.isLearner()) {
            return true;
        }
        List<GatewayNode> voters = cluster.getGroup(gateway.getGroupId()).listVoters();
        List<GatewayNode> faultyPeers = voters.stream()
                .filter(voter -> !voter.equals(gateway) && faultyReplicas.contains(voter) && !hasRecovered(voter))
                .toList();
        if (faultyPeers.size() >= getMaxFaultCount(voters)) {
            return false;
        }
        faultyReplicas.removeIf(replica -> voters.contains(replica) && !faultyPeers.contains(replica));
        return true;
    }

    /** A flipped bit may be read at any later time, so its replica stays faulty. */
    private boolean hasRecovered(GatewayNode gateway) {
        if (!gateway.isRunning() || gateway.getDisk().hasFlippedBit() || affectedReplicas.contains(gateway)) {
            return false;
        }
        ReplicaRole role = gateway.getReplica().getStatus().role();
        return role != ReplicaRole.RECOVERING && role != ReplicaRole.STOPPED;
    }
}
