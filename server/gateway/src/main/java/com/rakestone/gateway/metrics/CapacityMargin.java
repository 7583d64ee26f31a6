package com.rakestone.gateway.metrics;

import com.rakestone.protocol.timing.ProbedThread;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * The idle share of the busiest thread that applies or stores entries. A thread that only serves sockets or the disk is
 * busy far below its capacity, because its batches grow with the load.
 */
final class CapacityMargin {
    static final long MIN_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    private static final Set<String> THREAD_NAMES = Set.of("engine", "events", "order-path");

    private final Map<String, Long> workingTimesByThread = new HashMap<>();
    private long intervalStartTimeNs;
    private double ratio = 1;

    CapacityMargin(long nowNs) {
        intervalStartTimeNs = nowNs;
    }

    /** Returns the margin since the last measurement, or that measurement if it is under a second old. */
    double measureRatio(Iterable<ProbedThread> threads, long nowNs) {
        if (nowNs - intervalStartTimeNs < MIN_INTERVAL_NS) {
            return ratio;
        }
        long maxWorkingTimeNs = 0;
        for (ProbedThread thread : threads) {
            if (THREAD_NAMES.contains(thread.getName())) {
                long totalNs = thread.getWorkingTimeNs();
                maxWorkingTimeNs =
                        Math.max(maxWorkingTimeNs, totalNs - workingTimesByThread.getOrDefault(thread.getName(), 0L));
                workingTimesByThread.put(thread.getName(), totalNs);
            }
        }
        ratio = Math.max(0, 1 - (double) maxWorkingTimeNs / (nowNs - intervalStartTimeNs));
        intervalStartTimeNs = nowNs;
        return ratio;
    }
}
