package com.rakestone.replication.election;

import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.NanoClock;

/**
 * Measures the time in which the host did not run this process: signals, a CPU quota, steal time, a long run queue and
 * garbage collections. The thread that samples does nothing else, so a primary and a standby measure the same quantity.
 */
public final class StallMeter {
    /** Covers the timer's slack and an ordinary wakeup. */
    private static final long TOLERANCE_NS = TimeUnit.MILLISECONDS.toNanos(1);

    private final NanoClock clock;
    private final long startTimeNs;
    private long sampleTimeNs;
    private volatile long runningTimeNs;

    StallMeter(NanoClock clock) {
        this.clock = clock;
        startTimeNs = clock.nanoTime();
        sampleTimeNs = startTimeNs;
    }

    /** One thread calls it, after each sleep of {@code intervalNs}. */
    @SuppressWarnings("NonAtomicVolatileUpdate") // There is one writer.
    public void recordSample(long intervalNs) {
        long nowNs = clock.nanoTime();
        runningTimeNs += Math.min(nowNs - sampleTimeNs, intervalNs + TOLERANCE_NS);
        sampleTimeNs = nowNs;
    }

    /** Returns the total since the start. It includes the time since the last sample, so it can decrease by one interval. */
    long getStallTimeNs() {
        long knownRunningTimeNs = runningTimeNs;
        return clock.nanoTime() - startTimeNs - knownRunningTimeNs;
    }
}
