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
    /** The limit of {@link #setMinInterval}, which is well below the heartbeat interval. */
    public static final long MAX_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);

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
    private long minIntervalNs;

    public WritePacer(NanoClock clock) {
        this.clock = clock;
        nextWriteTimeNs = clock.nanoTime();
    }

    /** Spaces the writes also while no answer is due. The caller needs a timer for {@link #getWriteDelayNs}. */
    public void setMinInterval(long intervalNs) {
        minIntervalNs = Math.min(intervalNs, MAX_INTERVAL_NS);
    }

    public long getLastLatencyNs() {
        return lastLatencyNs;
    }

    /** Returns by how much the smoothed answer latency exceeds the threshold. */
    public long getExcessLatencyNs() {
        return Math.max(0, smoothedLatencyNs - LATENCY_THRESHOLD_NS);
    }

    /** Returns whether the next write waits. Without a minimum interval, it does only if an answer is due, which wakes the thread. */
    public boolean isWriteDeferred(long nowNs, long unsentByteCount) {
        return (inFlightCount > 0 || minIntervalNs > 0)
                && nowNs - nextWriteTimeNs < 0
                && unsentByteCount < MAX_DEFERRED_BYTE_COUNT;
    }

    /** Returns the time until a deferred write is due. */
    public long getWriteDelayNs(long nowNs) {
        return nextWriteTimeNs - nowNs;
    }

    public void onWrite(long nowNs) {
        nextWriteTimeNs = nowNs + Math.max(minIntervalNs, getExcessLatencyNs() / WRITES_PER_ROUND_TRIP);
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
