package com.rakestone.transport.memory;

import org.agrona.concurrent.NanoClock;

/** The conditions from one host to another. */
public final class Link {
    private final NanoClock clock;
    private boolean isBlocked;
    private long delayNs;

    Link(NanoClock clock) {
        this.clock = clock;
    }

    /** While blocked, the link delivers nothing and reports no error. */
    public void setBlocked(boolean isBlocked) {
        this.isBlocked = isBlocked;
    }

    public boolean isBlocked() {
        return isBlocked;
    }

    /** Sets the delay of bytes written from now on. */
    public void setDelayNs(long delayNs) {
        this.delayNs = delayNs;
    }

    long computeArrivalTimeNs() {
        return clock.nanoTime() + delayNs;
    }

    boolean hasDelivered(long arrivalTimeNs) {
        return !isBlocked && clock.nanoTime() >= arrivalTimeNs;
    }
}
