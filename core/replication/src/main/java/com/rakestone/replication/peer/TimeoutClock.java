package com.rakestone.replication.peer;

import org.agrona.concurrent.NanoClock;

/**
 * The clock of every timeout. It advances by at most {@code maxStepNs} per duty cycle, so a replica that was paused
 * does not count the pause as its peers' silence.
 */
public final class TimeoutClock {
    private final NanoClock monotonicClock;
    private final long maxStepNs;
    private long cycleStartNs;
    private long timeNs;

    public TimeoutClock(NanoClock monotonicClock, long maxStepNs) {
        this.monotonicClock = monotonicClock;
        this.maxStepNs = maxStepNs;
        cycleStartNs = monotonicClock.nanoTime();
    }

    public void update() {
        long nowNs = monotonicClock.nanoTime();
        timeNs += Math.min(nowNs - cycleStartNs, maxStepNs);
        cycleStartNs = nowNs;
    }

    /** Returns the time since the replica started, without pauses. */
    public long getTimeNs() {
        return timeNs;
    }

    /** Returns the monotonic time at which this duty cycle started. */
    public long getCycleStartNs() {
        return cycleStartNs;
    }

    public long readMonotonicNs() {
        return monotonicClock.nanoTime();
    }
}
