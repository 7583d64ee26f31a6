package com.rakestone.replication.log;

import com.rakestone.replication.peer.TimeoutClock;
import java.util.concurrent.TimeUnit;

/**
 * Detects a transfer whose source has stopped sending, although its heartbeats continue. Each expiry doubles the
 * timeout, so that a transfer from a slow disk completes if no source is faster.
 */
public final class ProgressTimeout {
    private static final long DEFAULT_MIN_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);
    private static final long MAX_TIMEOUT_NS = TimeUnit.MINUTES.toNanos(1);

    private final TimeoutClock clock;
    private final long minTimeoutNs;
    private long timeoutNs;
    private long progressTimeNs;

    public ProgressTimeout(TimeoutClock clock) {
        this(clock, DEFAULT_MIN_TIMEOUT_NS);
    }

    public ProgressTimeout(TimeoutClock clock, long minTimeoutNs) {
        this.clock = clock;
        this.minTimeoutNs = minTimeoutNs;
        timeoutNs = minTimeoutNs;
    }

    public void recordProgress() {
        progressTimeNs = clock.getTimeNs();
    }

    /** Returns whether the caller must abort the transfer. */
    public boolean pollExpiry() {
        boolean isExpired = clock.getTimeNs() - progressTimeNs >= timeoutNs;
        if (isExpired) {
            timeoutNs = Math.min(MAX_TIMEOUT_NS, 2 * timeoutNs);
        }
        return isExpired;
    }

    public void resetTimeout() {
        timeoutNs = minTimeoutNs;
    }
}
