package com.rakestone.venue;

/**
 * A token bucket that holds one second's allowance, so that a sender that paces itself is not rejected when the network
 * delivers its requests in a burst.
 */
public final class Throttle {
    private final int requestsPerSecond;
    private double tokenCount;
    private long lastTimeNs;

    /** A {@code requestsPerSecond} of 0 admits everything. */
    public Throttle(int requestsPerSecond, long nowNs) {
        this.requestsPerSecond = requestsPerSecond;
        tokenCount = requestsPerSecond;
        lastTimeNs = nowNs;
    }

    public boolean tryAcquire(long nowNs) {
        if (requestsPerSecond == 0) {
            return true;
        }
        tokenCount = Math.min(requestsPerSecond, tokenCount + (nowNs - lastTimeNs) / 1e9 * requestsPerSecond);
        lastTimeNs = nowNs;
        if (tokenCount < 1) {
            return false;
        }
        tokenCount--;
        return true;
    }
}
