package com.rakestone.acceptor;

import java.util.concurrent.TimeUnit;

/**
 * Converts the client's times to this process's monotonic clock, so that an order's age includes its wait in a socket or in
 * the client's store. The smallest recent difference between the clocks counts as no delay.
 */
final class TransitDelay {
    /** A setback of the client's clock is forgotten after two windows. */
    private static final long WINDOW_NS = TimeUnit.SECONDS.toNanos(5);

    private long windowStartNs;
    private long currentOffsetNs;
    private long previousOffsetNs;
    private boolean wasDrained;

    /** Starts with a connection's first message. */
    TransitDelay(long sendingTimeNs, long nowNs) {
        windowStartNs = nowNs;
        currentOffsetNs = nowNs - sendingTimeNs;
        previousOffsetNs = currentOffsetNs;
    }

    /** No message is waiting. */
    void onDrained() {
        wasDrained = true;
    }

    /** A stall or a backlog ends only one window, so the messages that waited count as late. */
    void recordMessage(long sendingTimeNs, long nowNs) {
        long offsetNs = nowNs - sendingTimeNs;
        if (wasDrained && nowNs - windowStartNs > WINDOW_NS) {
            wasDrained = false;
            windowStartNs = nowNs;
            previousOffsetNs = currentOffsetNs;
            currentOffsetNs = offsetNs;
        } else {
            currentOffsetNs = Math.min(currentOffsetNs, offsetNs);
        }
    }

    long toLocalTime(long clientTimeNs, long nowNs) {
        long localTimeNs = clientTimeNs + Math.min(currentOffsetNs, previousOffsetNs);
        return localTimeNs - nowNs < 0 ? localTimeNs : nowNs;
    }
}
