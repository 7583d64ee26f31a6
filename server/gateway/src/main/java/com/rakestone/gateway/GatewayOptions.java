package com.rakestone.gateway;

import com.rakestone.admin.GroupCommands;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.Durability;
import com.rakestone.config.GatewaySettings;
import com.rakestone.config.NodeTuning;
import com.rakestone.engine.api.Capacities;
import com.rakestone.eventstore.EventStoreOptions;
import com.rakestone.gateway.state.HeapBudget;
import com.rakestone.gateway.state.StateOptions;
import com.rakestone.replication.ReplicaOptions;
import com.rakestone.storage.StorageOptions;
import com.rakestone.transport.BufferSizes;

/**
 * The sizes and timeouts of one gateway.
 *
 * @param queueCapacity the bytes in each queue between stages: a power of two, at least 4,096
 * @param maxInFlightRequests the requests of one strategy that may be in the pipeline without an answer
 */
public record GatewayOptions(
        int strategyStageCount,
        int venueStageCount,
        int queueCapacity,
        int maxInFlightRequests,
        BufferSizes strategyBuffers,
        BufferSizes venueBuffers,
        StorageOptions storage,
        ReplicaOptions replica,
        StateOptions state) {
    private static final int KIB = 1024;
    private static final int MIB = 1024 * KIB;
    private static final int MAX_IN_FLIGHT_REQUESTS = 4096;
    private static final long MIN_DEFAULT_SNAPSHOT_INTERVAL_ENTRIES = 2_000_000;
    private static final long DIGEST_INTERVAL_ENTRIES = 65_536;

    /** Returns the production options of a replica. */
    public static GatewayOptions create(GatewayIdentity identity) {
        NodeTuning tuning = identity.getTuning();
        ClusterConfiguration configuration = identity.configuration();
        GatewaySettings settings = configuration.gateway();
        long failureTimeoutNs = tuning.getFailureTimeout().toNanos();
        ReplicaOptions replica = new ReplicaOptions()
                .memoryDurability(configuration.durability() == Durability.MEMORY)
                .maxHeapBytes(Runtime.getRuntime().maxMemory())
                .primaryPriority(identity.getReplica().primaryPriority())
                .failureTimeoutNs(failureTimeoutNs)
                .heartbeatIntervalNs(failureTimeoutNs / 10);
        StorageOptions storage = StorageOptions.defaults()
                .segmentLength(settings.segmentSizeMib() * MIB)
                .preallocatedSegments(tuning.getPreallocationMib() / settings.segmentSizeMib())
                .lowDiskSpaceBytes((long) settings.lowDiskSpaceMib() * MIB)
                .archivesDiscarded(settings.archive() == GatewaySettings.ArchiveMode.DISCARD);
        Capacities capacities = GroupCommands.buildCapacities(configuration.capacities());
        // A snapshot has a row for each open order, so a fixed interval would make its cost for a request grow with
        // them.
        long snapshotInterval = settings.snapshotIntervalEntries() != 0
                ? settings.snapshotIntervalEntries()
                : Math.max(MIN_DEFAULT_SNAPSHOT_INTERVAL_ENTRIES, capacities.maxOpenOrders());
        HeapBudget heapBudget = new HeapBudget(capacities, Runtime.getRuntime().maxMemory());
        StateOptions state = new StateOptions(
                heapBudget,
                EventStoreOptions.defaults().withCacheBytes(heapBudget.getCacheBytes()),
                DIGEST_INTERVAL_ENTRIES,
                snapshotInterval,
                snapshotInterval / configuration.getGroup(identity.groupId()).countMembers() * identity.replicaId());
        return new GatewayOptions(
                tuning.getStrategyThreadCount(),
                tuning.getVenueThreadCount(),
                512 * KIB,
                MAX_IN_FLIGHT_REQUESTS,
                new BufferSizes(32 * KIB, 128 * KIB),
                new BufferSizes(256 * KIB, 256 * KIB),
                storage,
                replica,
                state);
    }
}
