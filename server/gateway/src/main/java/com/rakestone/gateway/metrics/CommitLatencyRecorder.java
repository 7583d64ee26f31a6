package com.rakestone.gateway.metrics;

import org.agrona.concurrent.EpochNanoClock;

/**
 * Records, on a primary, the time from the sealing of a batch until the engine stage has applied it and served the venue
 * sockets. The clock is read once per duty cycle, after the venue requests have left, and every entry of the cycle
 * counts with the latency of the cycle's oldest batch. Only the engine stage uses it.
 */
public final class CommitLatencyRecorder {
    private static final long[] UPPER_BOUNDS_US = {
        25, 50, 100, 150, 200, 300, 400, 500, 650, 800, 1_000, 1_250, 1_500, 2_000, 3_000, 5_000, 10_000, 20_000,
        50_000, 100_000, 250_000, 1_000_000
    };

    private final EpochNanoClock wallClock;
    private final LatencyBuckets buckets = new LatencyBuckets(UPPER_BOUNDS_US);
    private long oldestSealTimeNs;
    private long cycleEntryCount;

    public CommitLatencyRecorder(EpochNanoClock wallClock) {
        this.wallClock = wallClock;
    }

    /** Adds a batch to the current duty cycle. {@code sealTimeNs} must be from this replica's wall clock. */
    public void addBatch(long sealTimeNs, int entryCount) {
        if (cycleEntryCount == 0) {
            oldestSealTimeNs = sealTimeNs;
        }
        cycleEntryCount += entryCount;
    }

    public void endCycle() {
        if (cycleEntryCount == 0) {
            return;
        }
        buckets.addLatency(wallClock.nanoTime() - oldestSealTimeNs, cycleEntryCount);
        cycleEntryCount = 0;
    }

    public LatencyHistogram copyHistogram() {
        return buckets.copyHistogram();
    }
}
