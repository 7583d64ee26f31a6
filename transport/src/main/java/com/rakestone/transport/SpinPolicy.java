package com.rakestone.transport;

import java.util.concurrent.TimeUnit;

/**
 * Decides whether an idle thread spins or blocks. On a core that other busy threads share, each yield costs a whole
 * time slice, whereas a blocked thread preempts them when it is woken. So slow yields suspend spinning. See
 * journal/thread-layout.md.
 */
final class SpinPolicy {
    static final long SUSPENSION_DURATION_NS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long SLOW_YIELD_NS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long WINDOW_DURATION_NS = TimeUnit.MILLISECONDS.toNanos(40);
    private static final int MAX_SLOW_YIELDS_PER_WINDOW = 4;

    private final long spinDurationNs;
    private long lastWorkTimeNs;
    private long suspensionEndTimeNs;
    private long windowEndTimeNs;
    private int slowYieldCount;

    SpinPolicy(long spinDurationNs, long nowNs) {
        this.spinDurationNs = spinDurationNs;
        lastWorkTimeNs = nowNs;
        suspensionEndTimeNs = nowNs;
        windowEndTimeNs = nowNs;
    }

    boolean shouldSpin(long nowNs) {
        return nowNs - lastWorkTimeNs < spinDurationNs && nowNs - suspensionEndTimeNs >= 0;
    }

    void recordWork(long nowNs) {
        lastWorkTimeNs = nowNs;
    }

    void recordYield(long startTimeNs, long endTimeNs) {
        if (endTimeNs - startTimeNs < SLOW_YIELD_NS) {
            return;
        }
        if (startTimeNs - windowEndTimeNs >= 0) {
            windowEndTimeNs = startTimeNs + WINDOW_DURATION_NS;
            slowYieldCount = 0;
        }
        if (++slowYieldCount > MAX_SLOW_YIELDS_PER_WINDOW) {
            suspensionEndTimeNs = endTimeNs + SUSPENSION_DURATION_NS;
        }
    }
}
