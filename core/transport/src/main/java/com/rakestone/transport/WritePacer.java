package com.rakestone.transport;

import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.NanoClock;

/**
 * Spaces the writes at one end of a request-answer connection while its answers are slow. With one packet per message,
 * busy connections overload a network that is limited by packet rate. See journal/write-pacing.md.
 *
 * <p>Like TCP, it times one request at a time and smooths the samples, so a single slow commit starts no pacing.
 */
public final class WritePacer {
    /** This much fills several packets, so a delay would save none, and would limit the rate to one buffer per interval. */
    private static final int MAX_DEFERRED_BYTE_COUNT = 8 * 1024;

    /** No write is delayed while the smoothed answer latency is below this. */
    private static final long LATENCY_THRESHOLD_NS = TimeUnit.MILLISECONDS.toNanos(2);

    /** Bounds the write interval at 10 ms, and the effect of one stall. */
    private static final long MAX_SAMPLE_NS = TimeUnit.MILLISECONDS.toNanos(22);

    private static final int WRITES_PER_ROUND_TRIP = 2;
    private static final int SMOOTHING_DIVISOR = 16;

    private final NanoClock clock;
    private int inFlightCount;

    /** The answers until that of the timed request, or 0 if none is timed. */
    private int remainingAnswerCount;

    private long timedRequestTimeNs;
    private long lastLatencyNs;
    private long smoothedLatencyNs;
    private long nextWriteTimeNs;

    public WritePacer(NanoClock clock) {
        this.clock = clock;
        nextWriteTimeNs = clock.nanoTime();
    }

    public long getLastLatencyNs() {
        return lastLatencyNs;
    }

    /** Returns by how much the smoothed answer latency exceeds the threshold. */
    public long getExcessLatencyNs() {
        return Math.max(0, smoothedLatencyNs - LATENCY_THRESHOLD_NS);
    }

    /** Returns whether the next write waits. It never does unless an answer is due, which wakes the thread. */
    public boolean isWriteDeferred(long nowNs, long unsentByteCount) {
        return inFlightCount > 0 && nowNs - nextWriteTimeNs < 0 && unsentByteCount < MAX_DEFERRED_BYTE_COUNT;
    }

    /** Returns the time until a deferred write is due. */
    public long getWriteDelayNs(long nowNs) {
        return nextWriteTimeNs - nowNs;
    }

    public void onWrite(long nowNs) {
        nextWriteTimeNs = nowNs + getExcessLatencyNs() / WRITES_PER_ROUND_TRIP;
    }

    public void onRequests(int requestCount) {
        inFlightCount += requestCount;
        if (remainingAnswerCount == 0) {
            remainingAnswerCount = inFlightCount;
            timedRequestTimeNs = clock.nanoTime();
        }
    }

    /** Ignores an answer while no request is in flight, such as a replayed one. */
    public void onAnswer() {
        inFlightCount = Math.max(0, inFlightCount - 1);
        if (remainingAnswerCount > 0 && --remainingAnswerCount == 0) {
            lastLatencyNs = Math.min(clock.nanoTime() - timedRequestTimeNs, MAX_SAMPLE_NS);
            smoothedLatencyNs += (lastLatencyNs - smoothedLatencyNs) / SMOOTHING_DIVISOR;
        }
    }

    /** Discards the requests in flight, which will get no answer. */
    public void discardRequests() {
        inFlightCount = 0;
        remainingAnswerCount = 0;
    }
}
