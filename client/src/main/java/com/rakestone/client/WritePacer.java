package com.rakestone.client;

import java.util.concurrent.TimeUnit;

/**
 * Coalesces requests into fewer writes while their answers are slow. With one packet per request, a busy strategy
 * overloads a network that is limited by packet rate, and nothing else reduces that rate. See journal/write-pacing.md.
 *
 * <p>Like TCP, it times one request at a time and smooths the samples, so a single slow commit starts no pacing.
 */
final class WritePacer {
    /** No write is delayed while the smoothed answer latency is below this. */
    private static final long LATENCY_THRESHOLD_NS = TimeUnit.MILLISECONDS.toNanos(2);

    /** Bounds the write interval at 5 ms, and the effect of one stall. */
    private static final long MAX_SAMPLE_NS = TimeUnit.MILLISECONDS.toNanos(22);

    private static final int WRITES_PER_ROUND_TRIP = 4;
    private static final int SMOOTHING_DIVISOR = 16;
    private static final long NO_POSITION = -1;

    private final PendingRequests requests;
    private long timedPosition = NO_POSITION;
    private long timedWriteTimeNs;
    private long smoothedLatencyNs;
    private long nextWriteTimeNs;

    WritePacer(PendingRequests requests) {
        this.requests = requests;
    }

    /** Returns whether the unsent requests wait. They never do unless an answer is due, which wakes the poller. */
    boolean isWriteDeferred(long nowNs) {
        return requests.hasRequestInFlight() && nowNs - nextWriteTimeNs < 0;
    }

    void onRequestsSent(long nowNs) {
        nextWriteTimeNs = nowNs + (smoothedLatencyNs - LATENCY_THRESHOLD_NS) / WRITES_PER_ROUND_TRIP;
        if (timedPosition == NO_POSITION) {
            timedPosition = requests.getLastSentPosition();
            timedWriteTimeNs = nowNs;
        }
    }

    void sampleLatency(long nowNs) {
        if (timedPosition != NO_POSITION && requests.isAnswered(timedPosition)) {
            long sampleNs = Math.min(nowNs - timedWriteTimeNs, MAX_SAMPLE_NS);
            smoothedLatencyNs += (sampleNs - smoothedLatencyNs) / SMOOTHING_DIVISOR;
            timedPosition = NO_POSITION;
        }
    }
}
