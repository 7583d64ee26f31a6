package com.rakestone.gateway.session;

import java.util.concurrent.TimeUnit;

/**
 * Spaces one session's writes while the group's commits are slow. Otherwise each commit costs a packet for each session,
 * which overloads a network that is limited by packet rate. See journal/scale.md.
 */
final class SendPacer {
    static final long MAX_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(2);

    /** A write of this many requests fills several packets, and may have left a backlog, so no delay follows it. */
    static final int LARGE_WRITE_REQUEST_COUNT = 256;

    private static final int LATENCY_DIVISOR = 4;

    private long nextSendTimeNs;

    SendPacer(long nowNs) {
        nextSendTimeNs = nowNs;
    }

    boolean isSendDue(long nowNs) {
        return nowNs - nextSendTimeNs >= 0;
    }

    void onSend(int requestCount, long excessLatencyNs, long nowNs) {
        long intervalNs = Math.min(MAX_INTERVAL_NS, excessLatencyNs / LATENCY_DIVISOR);
        nextSendTimeNs = nowNs + (requestCount < LARGE_WRITE_REQUEST_COUNT ? intervalNs : 0);
    }
}
