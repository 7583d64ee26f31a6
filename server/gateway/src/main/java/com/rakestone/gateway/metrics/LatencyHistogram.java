package com.rakestone.gateway.metrics;

import java.util.List;
import java.util.stream.IntStream;

/**
 * Latencies since the process started.
 *
 * @param upperBoundsUs the inclusive upper bound of each bucket but the last, which has none
 * @param counts the number of values in each bucket; not cumulative
 */
public record LatencyHistogram(List<Long> upperBoundsUs, List<Long> counts, long sumUs) {
    long countValues() {
        return counts.stream().mapToLong(Long::longValue).sum();
    }

    /** Returns the sum with {@code other}, which has the same bounds. */
    LatencyHistogram addHistogram(LatencyHistogram other) {
        List<Long> sums = IntStream.range(0, counts.size())
                .mapToObj(index -> counts.get(index) + other.counts.get(index))
                .toList();
        return new LatencyHistogram(upperBoundsUs, sums, sumUs + other.sumUs);
    }
}
