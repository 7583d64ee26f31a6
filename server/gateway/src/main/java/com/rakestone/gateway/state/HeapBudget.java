package com.rakestone.gateway.state;

import com.rakestone.admin.GroupCommands;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.GroupConfiguration;
import com.rakestone.config.SessionConfiguration;
import com.rakestone.engine.Engine;
import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Topology;
import com.rakestone.eventstore.EventStoreOptions;
import java.util.List;
import java.util.Optional;

/**
 * Decides whether capacities fit a replica's heap, so that reaching them is a denial and not an out-of-memory error.
 *
 * @param preallocation the table sizes to allocate at start
 */
public record HeapBudget(Capacities preallocation, long maxHeapBytes) {
    private static final long MIB = 1 << 20;

    /** Everything but the engine and the event store's caches: the store's other 141 MiB, queues, and free space for the collector. */
    private static final long RESERVED_BYTES = 272 * MIB;

    /** The event store's caches get at most this fraction of the heap. */
    private static final int CACHE_DIVISOR = 32;

    /** For gateways that share a JVM and stay far below their capacities, such as simulated ones. */
    public static final HeapBudget UNCHECKED = new HeapBudget(Capacities.MINIMAL, Long.MAX_VALUE);

    /** Returns the budget of a replica with the same preallocation and at most {@code heapBytes}. */
    public HeapBudget limitHeap(long heapBytes) {
        return new HeapBudget(preallocation, Math.min(maxHeapBytes, heapBytes));
    }

    public long getCacheBytes() {
        return Math.min(EventStoreOptions.DEFAULT_CACHE_BYTES, maxHeapBytes / CACHE_DIVISOR);
    }

    /** Returns the most groups that an account spans, or 0. Only its home group, which is listed first, has their rows. */
    public static int countSharingGroups(Topology topology) {
        return topology.sharing().accounts().stream()
                .filter(account -> account.groupIds().indexOf(topology.sharing().groupId()) == 0)
                .mapToInt(account -> account.groupIds().size())
                .max()
                .orElse(0);
    }

    /** Returns a message unless a group with {@code sessionCount} venue sessions can fill {@code capacities}. */
    public Optional<String> findShortage(
            Capacities capacities, int sessionCount, int fixSessionCount, int sharingGroupCount) {
        return findShortage(capacities, sessionCount, fixSessionCount, sharingGroupCount, 0);
    }

    /** Returns a message if the open orders do not fit as detached ones. It must run on the engine's thread. */
    public Optional<String> findDetachShortage(Engine engine, int fixSessionCount, int sharingGroupCount) {
        int sessionCount = engine.getSummary().sessions().size();
        Capacities capacities = engine.getCapacities();
        // A heap that is too small already has an alarm, and must not also block the day's end.
        return findShortage(capacities, sessionCount, fixSessionCount, sharingGroupCount)
                        .isPresent()
                ? Optional.empty()
                : findShortage(
                                capacities,
                                sessionCount,
                                fixSessionCount,
                                sharingGroupCount,
                                engine.estimateExtraBytes(true))
                        .map(shortage -> "with the open orders detached, " + shortage);
    }

    /** As above, beside {@code extraBytes} for detached orders, shed ranges and permissions, which no capacity bounds. */
    public Optional<String> findShortage(
            Capacities capacities, int sessionCount, int fixSessionCount, int sharingGroupCount, long extraBytes) {
        long requiredBytes =
                computeRequiredBytes(capacities, sessionCount, fixSessionCount, sharingGroupCount, extraBytes);
        if (requiredBytes <= maxHeapBytes) {
            return Optional.empty();
        }
        return Optional.of("the capacities need " + (requiredBytes / MIB + 1) + " MiB of heap, but this gateway has "
                + maxHeapBytes / MIB + " MiB; lower [capacities], or restart each gateway with them and with larger"
                + " -Xms and -Xmx in conf/gateway.jvm.options");
    }

    /** Returns the heap that the largest group of {@code configuration} needs, without its permissions and shed ranges. */
    public static long computeRequiredBytes(ClusterConfiguration configuration) {
        long maxBytes = 0;
        for (GroupConfiguration group : configuration.groups()) {
            Topology topology = new GroupCommands(configuration, group.id()).buildTopology();
            List<SessionConfiguration> sessions = configuration.getSessionsOfGroup(group.id());
            int fixSessionCount = (int) sessions.stream()
                    .filter(SessionConfiguration::hasProtocolTable)
                    .count();
            long groupBytes = new HeapBudget(topology.capacities(), Long.MAX_VALUE)
                    .computeRequiredBytes(
                            topology.capacities(),
                            sessions.size(),
                            fixSessionCount,
                            countSharingGroups(topology),
                            estimateProtocolBytes(configuration, topology.capacities()));
            maxBytes = Math.max(maxBytes, groupBytes);
        }
        return maxBytes;
    }

    /** An OUCH session counts as a FIX session, whose tables are larger, so the OUCH tables add only to a mix of both. */
    public static long estimateProtocolBytes(ClusterConfiguration configuration, Capacities capacities) {
        boolean hasBothProtocols =
                configuration.venues().stream().anyMatch(venue -> venue.fix().isPresent())
                        && configuration.venues().stream()
                                .anyMatch(venue -> venue.ouch().isPresent());
        return estimateExtraFieldBytes(configuration)
                + (hasBothProtocols ? Engine.estimateOuchTableBytes(capacities) : 0);
    }

    /** Returns 0 unless a venue permits extra fields. */
    private static long estimateExtraFieldBytes(ClusterConfiguration configuration) {
        return Engine.estimateExtraFieldBytes(configuration.venues().stream()
                .flatMap(venue -> venue.fix().stream())
                .mapToInt(settings -> settings.extraTags().isEmpty() ? 0 : settings.maxOrdersWithExtraFields())
                .max()
                .orElse(0));
    }

    private long computeRequiredBytes(
            Capacities capacities, int sessionCount, int fixSessionCount, int sharingGroupCount, long extraBytes) {
        long stateBytes = RESERVED_BYTES
                + extraBytes
                + Engine.estimatePeakHeapBytes(
                        preallocation, capacities, sessionCount, fixSessionCount, sharingGroupCount);
        return stateBytes + Math.min(EventStoreOptions.DEFAULT_CACHE_BYTES, stateBytes / (CACHE_DIVISOR - 1));
    }
}
