package com.rakestone.gateway.metrics;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Accumulates a {@link LatencyHistogram} without allocating. Not thread-safe. */
final class LatencyBuckets {
    private final long[] upperBoundsUs;
    private final long[] counts;
    private long sumUs;

    LatencyBuckets(long... upperBoundsUs) {
        this.upperBoundsUs = upperBoundsUs;
        counts = new long[upperBoundsUs.length + 1];
    }

    /** A negative {@code latencyNs} counts as zero. */
    void addLatency(long latencyNs, long count) {
        long latencyUs = Math.max(0, TimeUnit.NANOSECONDS.toMicros(latencyNs));
        int searchResult = Arrays.binarySearch(upperBoundsUs, latencyUs);
        counts[searchResult < 0 ? -searchResult - 1 : searchResult] += count;
        sumUs += latencyUs * count;
    }

    LatencyHistogram copyHistogram() {
        return new LatencyHistogram(toList(upperBoundsUs), toList(counts), sumUs);
    }

    private static List<Long> toList(long[] values) {
        return Arrays.stream(values).boxed().toList();
    }
}
