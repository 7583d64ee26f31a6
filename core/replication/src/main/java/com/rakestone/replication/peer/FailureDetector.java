package com.rakestone.replication.peer;

import java.util.concurrent.TimeUnit;

/**
 * Decides when one peer's silence counts as its failure. The timeout is twice the longest recent silence after which
 * the peer was heard again, so a host or a link that stalls gets a longer one. See journal/failure-detection.md.
 */
public final class FailureDetector {
    /** Leaves 150 ms for the takeover within a wait of 400 ms. A higher {@code minTimeoutNs} overrides it. */
    private static final long MAX_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final int TIMEOUT_PER_STALL = 2;
    private static final long DECAY_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    /** Gives a half-life of 22 decay intervals. */
    private static final int DECAY_DIVISOR = 32;

    private final TimeoutClock clock;
    private final long minTimeoutNs;
    private final Deadline nextDecay;
    private boolean hasContact;
    private long lastContactNs;
    private long longestStallNs;

    FailureDetector(TimeoutClock clock, long minTimeoutNs) {
        this.clock = clock;
        this.minTimeoutNs = minTimeoutNs;
        nextDecay = new Deadline(clock, DECAY_INTERVAL_NS);
    }

    /** A silence far above the timeout was an outage. Counting it would only delay the detection of the next one. */
    public void recordContact() {
        long silenceNs = clock.getTimeNs() - lastContactNs;
        if (nextDecay.restartIfExpired()) {
            longestStallNs -= longestStallNs / DECAY_DIVISOR;
        }
        if (hasContact && silenceNs > longestStallNs && silenceNs < Math.max(getTimeoutNs(), 2 * minTimeoutNs)) {
            longestStallNs = silenceNs;
        }
        hasContact = true;
        lastContactNs = clock.getTimeNs();
    }

    /** The time until the next connection is no stall. Earlier stalls still count, since they describe the host. */
    void recordDisconnect() {
        hasContact = false;
    }

    boolean hasTimedOut() {
        return !hasContact || clock.getTimeNs() - lastContactNs >= getTimeoutNs();
    }

    long getTimeoutNs() {
        return Math.max(minTimeoutNs, Math.min(TIMEOUT_PER_STALL * longestStallNs, MAX_TIMEOUT_NS));
    }
}
