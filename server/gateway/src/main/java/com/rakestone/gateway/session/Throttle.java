package com.rakestone.gateway.session;

import java.util.concurrent.TimeUnit;

/** Paces one connection's requests to its venue's limit. */
public final class Throttle {
    /** Unused allowance is kept for this long, so that a thread that wakes late still reaches the rate. */
    private static final long MAX_CREDIT_NS = TimeUnit.MILLISECONDS.toNanos(10);

    /** One second's allowance is spread over this period, which leaves room for the credit and for network jitter. */
    private static final long PACING_PERIOD_NS = TimeUnit.MILLISECONDS.toNanos(1030);

    private final long sendIntervalNs;
    private long nextSendTimeNs;

    /** A {@code maxRequestsPerSecond} of 0 sets no limit. */
    public Throttle(int maxRequestsPerSecond, long nowNs) {
        sendIntervalNs = maxRequestsPerSecond > 0 ? PACING_PERIOD_NS / maxRequestsPerSecond : 0;
        nextSendTimeNs = nowNs + sendIntervalNs;
    }

    /** Returns how many requests may be sent now; not positive if none. */
    public long pollAllowance(long nowNs) {
        if (sendIntervalNs == 0) {
            return Long.MAX_VALUE;
        }
        nextSendTimeNs = Math.max(nextSendTimeNs, nowNs - MAX_CREDIT_NS);
        return Math.floorDiv(nowNs - nextSendTimeNs, sendIntervalNs) + 1;
    }

    /** Returns the time until a request may be sent; not positive if one may now. */
    public long getDelayNs(long nowNs) {
        return nextSendTimeNs - nowNs;
    }

    public void recordRequests(int requestCount) {
        nextSendTimeNs += requestCount * sendIntervalNs;
    }
}
