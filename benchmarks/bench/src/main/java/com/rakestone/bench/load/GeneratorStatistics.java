package com.rakestone.bench.load;

import com.rakestone.bench.support.LatencyHistogram;

/**
 * How the load was generated.
 *
 * @param sendLagUs from a request's intended time until its client accepted it. Every reported latency includes it.
 */
public record GeneratorStatistics(
        int strategies, int strategyProcesses, int strategyThreads, LatencyHistogram.Percentiles sendLagUs) {}
