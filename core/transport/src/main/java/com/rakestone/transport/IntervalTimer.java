package com.rakestone.transport;

/**
 * Fires at most once per interval, and only once after a pause of any length. A timeout that counts its ticks therefore
 * does not mistake this process's own pause for a peer's silence.
 */
public final class IntervalTimer {
    private final long intervalNs;
    private long lastTickTimeNs;

    public IntervalTimer(long intervalNs, long nowNs) {
        this.intervalNs = intervalNs;
        lastTickTimeNs = nowNs;
    }

    /** Returns the time until {@link #pollTick} is true; not positive if it is now. */
    public long getDelayNs(long nowNs) {
        return lastTickTimeNs + intervalNs - nowNs;
    }

    public boolean pollTick(long nowNs) {
        if (nowNs - lastTickTimeNs < intervalNs) {
            return false;
        }
        lastTickTimeNs = nowNs;
        return true;
    }
}
