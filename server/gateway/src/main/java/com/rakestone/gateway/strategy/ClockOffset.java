package com.rakestone.gateway.strategy;

import java.util.concurrent.TimeUnit;

/**
 * Converts times of a client's monotonic clock to the gateway's. The offset is the smallest recent difference between a
 * heartbeat's receive time and its send time. It includes that heartbeat's transit time, so an age is underestimated by
 * as much. See journal/overload.md.
 */
final class ClockOffset {
    /** A sample counts for one or two windows. Its expiry lets the offset follow a clock that drifts or was suspended. */
    static final long WINDOW_DURATION_NS = TimeUnit.MILLISECONDS.toNanos(2500);

    private boolean hasSample;
    private boolean hasDrainedSinceSample;
    private long windowStartTimeNs;
    private long windowOffsetNs;
    private long offsetNs;

    boolean hasSample() {
        return hasSample;
    }

    long convertToLocalTime(long clientTimeNs) {
        return clientTimeNs + offsetNs;
    }

    /** Reports that no received frame is waiting. Otherwise no window ends, because a backlog delays every sample. */
    void onDrained() {
        hasDrainedSinceSample = true;
    }

    void addSample(long sendTimeNs, long receiveTimeNs) {
        long sampleNs = receiveTimeNs - sendTimeNs;
        if (!hasSample || (hasDrainedSinceSample && receiveTimeNs - windowStartTimeNs >= WINDOW_DURATION_NS)) {
            offsetNs = hasSample ? windowOffsetNs : sampleNs;
            windowOffsetNs = sampleNs;
            windowStartTimeNs = receiveTimeNs;
        }
        // Only differences are compared, because either clock can have any origin.
        windowOffsetNs += Math.min(0, sampleNs - windowOffsetNs);
        offsetNs += Math.min(0, sampleNs - offsetNs);
        hasSample = true;
        hasDrainedSinceSample = false;
    }
}
