package com.rakestone.gateway.metrics;

import java.util.List;

/**
 * Latencies since the process started.
 *
 * @param upperBoundsUs the inclusive upper bound of each bucket but the last, which has none
 * @param counts the number of values in each bucket; not cumulative
 */
public record LatencyHistogram(List<Long> upperBoundsUs, List<Long> counts, long sumUs) {}
