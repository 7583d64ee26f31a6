package com.rakestone.replication.log;

import com.rakestone.replication.peer.TimeoutClock;
import java.util.concurrent.TimeUnit;

/**
 * Detects a transfer whose source has stopped sending, although its heartbeats continue. Each expiry doubles the
 * timeout, so that a transfer from a slow disk completes if no source is faster.
 */
public final class ProgressTimeout {
    private static final long MIN_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);
    private static final long MAX_TIMEOUT_NS = TimeUnit.MINUTES.toNanos(1);

    private final TimeoutClock clock;
    private long timeoutNs = MIN_TIMEOUT_NS;
    private long progressTimeNs;

    public ProgressTimeout(TimeoutClock clock) {
        this.clock = clock;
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

    void resetTimeout() {
        timeoutNs = MIN_TIMEOUT_NS;
    }
}
