package com.rakestone.replication.peer;

/** A restartable timer on the {@link TimeoutClock}. It is expired until it is first started. */
public final class Deadline {
    private final TimeoutClock clock;
    private final long durationNs;
    private long expiryTimeNs;

    public Deadline(TimeoutClock clock, long durationNs) {
        this.clock = clock;
        this.durationNs = durationNs;
    }

    public void restart() {
        expiryTimeNs = clock.getTimeNs() + durationNs;
    }

    public void expire() {
        expiryTimeNs = 0;
    }

    public boolean isExpired() {
        return clock.getTimeNs() >= expiryTimeNs;
    }

    /** For periodic work: returns true at most once per duration. */
    public boolean restartIfExpired() {
        boolean isExpired = isExpired();
        if (isExpired) {
            restart();
        }
        return isExpired;
    }
}
