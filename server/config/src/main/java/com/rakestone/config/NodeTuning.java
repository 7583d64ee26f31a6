package com.rakestone.config;

import java.time.Duration;

/**
 * The {@code [gateway]} settings of one node, with each automatic value chosen from the node's share of its host.
 *
 * @param coreCount the host's cores divided by its gateways, where its venues together count as one more
 * @param hostCoreCount the host's cores. Standbys use less than their share, which leaves more for a primary
 */
public record NodeTuning(GatewaySettings settings, int coreCount, int hostCoreCount) {
    /** Read once, because it follows the affinity that {@code order_path_cpus} changes. */
    private static final int AVAILABLE_CORE_COUNT = Runtime.getRuntime().availableProcessors();

    private static final int MIN_CORES_FOR_MORE_IO_THREADS = 8;
    private static final int MIN_HOST_CORES_FOR_FOUR_IO_THREADS = 16;
    private static final int MIN_CORES_TO_WARM_UP = 2;
    private static final int MIN_CORES_TO_SPIN = 4;
    private static final int MIN_CORES_TO_PIPELINE = 6;
    private static final Duration FAILURE_TIMEOUT = Duration.ofMillis(60);

    /** A thread that shares its core can wait several time slices, which must not look like a failure. */
    private static final Duration SHARED_CORE_FAILURE_TIMEOUT = Duration.ofMillis(200);

    /** Two and a half failure timeouts, so the standbys have replaced a primary well before it is killed. */
    private static final Duration FREEZE_TIMEOUT = Duration.ofMillis(150);

    private static final Duration MAX_FREEZE_TIMEOUT = Duration.ofMillis(250);

    private static final Duration WARM_UP_DURATION = Duration.ofSeconds(8);

    /** At the peak rate this lasts until the second snapshot, after which segments are recycled. */
    private static final int PREALLOCATION_MIB = 768;

    /** Longer than the gaps at a few dozen requests a second, so that light traffic waits for no wakeup. */
    private static final Duration SPIN_DURATION = Duration.ofMillis(200);

    /** The tuning of a node that has its host to itself. */
    public NodeTuning(GatewaySettings settings, int coreCount) {
        this(settings, coreCount, coreCount);
    }

    /** Returns the tuning of the node that listens on {@code address}, on a host with this JVM's cores. */
    public static NodeTuning of(ClusterConfiguration configuration, Address address) {
        long gatewayCount = configuration.groups().stream()
                .flatMap(group -> group.listMembers().stream())
                .filter(replica -> replica.strategyAddress().host().equals(address.host()))
                .count();
        boolean hasVenue = configuration.venues().stream()
                .anyMatch(venue -> venue.address().host().equals(address.host()));
        long shareCount = gatewayCount + (hasVenue ? 1 : 0);
        // The JVM does not count isolated CPUs.
        int hostCoreCount = Math.max(
                AVAILABLE_CORE_COUNT, configuration.gateway().orderPathCpus().size());
        return new NodeTuning(configuration.gateway(), (int) (hostCoreCount / shareCount), hostCoreCount);
    }

    /** Returns how long a thread of the order path busy-waits after its last work. */
    public Duration getSpinDuration() {
        return settings.spin().resolve(coreCount >= MIN_CORES_TO_SPIN) ? SPIN_DURATION : Duration.ZERO;
    }

    /** Returns whether the journal thread runs on the CPU that handles its disk's interrupts. */
    public boolean hasJournalAffinity() {
        return settings.journalAffinity().resolve(coreCount >= MIN_CORES_TO_SPIN);
    }

    public Duration getFailureTimeout() {
        if (settings.failureTimeoutMs() > 0) {
            return Duration.ofMillis(settings.failureTimeoutMs());
        }
        return coreCount >= MIN_CORES_TO_SPIN ? FAILURE_TIMEOUT : SHARED_CORE_FAILURE_TIMEOUT;
    }

    /** Returns how long a primary may have no runnable thread before its watchdog kills it. */
    public Duration getFreezeTimeout() {
        return getFailureTimeout().compareTo(FAILURE_TIMEOUT) <= 0 ? FREEZE_TIMEOUT : MAX_FREEZE_TIMEOUT;
    }

    public Duration getWarmUpDuration() {
        return settings.warmUp().resolve(coreCount >= MIN_CORES_TO_WARM_UP) ? WARM_UP_DURATION : Duration.ZERO;
    }

    /** Returns how much journal space is zeroed in advance. */
    public int getPreallocationMib() {
        return settings.preallocation().resolve(coreCount >= MIN_CORES_TO_SPIN) ? PREALLOCATION_MIB : 0;
    }

    public GatewaySettings.ThreadLayout getThreadLayout() {
        if (settings.threads() != GatewaySettings.ThreadLayout.AUTO) {
            return settings.threads();
        }
        if (coreCount >= MIN_CORES_TO_PIPELINE) {
            return GatewaySettings.ThreadLayout.PIPELINED;
        }
        return coreCount >= MIN_CORES_TO_SPIN
                ? GatewaySettings.ThreadLayout.SPLIT
                : GatewaySettings.ThreadLayout.SINGLE;
    }

    public int getStrategyThreadCount() {
        if (settings.strategyThreads() > 0) {
            return settings.strategyThreads();
        }
        if (getThreadLayout() != GatewaySettings.ThreadLayout.PIPELINED) {
            return 1;
        }
        // Each thread writes one commit's events to its sockets in turn. See journal/strategy-stage.md.
        return hasCoresForFourIoThreads() ? 4 : 2;
    }

    /** Only the threads that the load needs are active. See journal/session-threads.md. */
    public int getVenueThreadCount() {
        if (settings.venueThreads() > 0) {
            return settings.venueThreads();
        }
        if (getThreadLayout() != GatewaySettings.ThreadLayout.PIPELINED || coreCount < MIN_CORES_FOR_MORE_IO_THREADS) {
            return 1;
        }
        return hasCoresForFourIoThreads() ? 4 : 2;
    }

    /** Each request and report needs a system call of 10 µs or more. See journal/inbound-fix.md. */
    public int getFixThreadCount() {
        if (settings.fixThreads() > 0) {
            return settings.fixThreads();
        }
        if (coreCount < MIN_CORES_FOR_MORE_IO_THREADS) {
            return 1;
        }
        return hasCoresForFourIoThreads() ? 4 : 2;
    }

    private boolean hasCoresForFourIoThreads() {
        return coreCount >= MIN_CORES_FOR_MORE_IO_THREADS && hostCoreCount >= MIN_HOST_CORES_FOR_FOUR_IO_THREADS;
    }
}
