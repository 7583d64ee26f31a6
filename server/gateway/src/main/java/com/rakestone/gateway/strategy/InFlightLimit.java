package com.rakestone.gateway.strategy;

import com.rakestone.gateway.pipeline.EngineChannel;
import java.util.concurrent.TimeUnit;

/**
 * How many requests of one strategy may be in the pipeline without an answer. The limit shrinks while the engine stage
 * is saturated and answers are slow, so a flood waits in its own socket and not in the journal ahead of other
 * strategies' requests. See journal/flood-control.md.
 */
final class InFlightLimit {
    static final int TAKEOVER_LIMIT = 32;
    static final int MIN_LIMIT = 128;
    static final long TAKEOVER_DURATION_NS = TimeUnit.MILLISECONDS.toNanos(200);
    static final long ADJUSTMENT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(1);

    /** With faster answers, an engine stage that is never idle still has only a short queue. */
    static final long TARGET_LATENCY_NS = TimeUnit.MILLISECONDS.toNanos(4);

    /** Slow commits raise the maximum by up to this factor. Otherwise 15 ms would limit a strategy to 273,000 requests/s. */
    static final int MAX_LATENCY_FACTOR = 4;

    private static final int MAX_FULL_WINDOW_COUNT = 4;
    private static final double DECREASE_FACTOR = 7.0 / 8;

    private final int maxLimit;
    private long lastAdjustmentTimeNs;
    private int limit;
    private long takeoverEndTimeNs;
    private long excessLatencyNs;
    private boolean hasRecentAnswer;
    private long lastLatencyNs;

    InFlightLimit(int maxLimit, long nowNs) {
        this.maxLimit = maxLimit;
        limit = maxLimit;
        takeoverEndTimeNs = nowNs;
        lastAdjustmentTimeNs = nowNs;
    }

    int getLimit() {
        return limit;
    }

    /** Bounds the stage's total, which many floods that start together exceed before the engine stage reports a backlog. */
    int getLimit(int stageInFlightCount) {
        int maxStageCount = (MAX_FULL_WINDOW_COUNT - 1) * maxLimit + Math.max(maxLimit, limit);
        return stageInFlightCount < maxStageCount ? limit : Math.min(limit, MIN_LIMIT);
    }

    /**
     * After a takeover every strategy has a backlog. A low limit admits the oldest requests of each one first. It then
     * only grows, because equal shares would serve the busiest strategy last.
     */
    void onTakeover(long nowNs) {
        limit = Math.min(maxLimit, TAKEOVER_LIMIT);
        takeoverEndTimeNs = nowNs + TAKEOVER_DURATION_NS;
    }

    /** Slow commits arrive in bursts, each of which is a backlog for an engine that keeps up. */
    void onAnswer(long latencyNs, long excessLatencyNs) {
        lastLatencyNs = latencyNs;
        this.excessLatencyNs = excessLatencyNs;
        hasRecentAnswer = true;
    }

    /** Returns the excess latency at the last answer, or 0 if there was none since the previous call. */
    long pollExcessLatencyNs() {
        long latencyNs = hasRecentAnswer ? excessLatencyNs : 0;
        hasRecentAnswer = false;
        return latencyNs;
    }

    /** {@code backlogStartTimeNs} is {@link EngineChannel#backlogStartTimeNs}. */
    void adjustLimit(long backlogStartTimeNs, long nowNs) {
        long intervalCount = (nowNs - lastAdjustmentTimeNs) / ADJUSTMENT_INTERVAL_NS;
        if (intervalCount == 0) {
            return;
        }
        lastAdjustmentTimeNs += intervalCount * ADJUSTMENT_INTERVAL_NS;
        boolean isSaturated = backlogStartTimeNs <= nowNs - ADJUSTMENT_INTERVAL_NS - 2 * excessLatencyNs
                && lastLatencyNs > TARGET_LATENCY_NS
                && nowNs - takeoverEndTimeNs >= 0;
        // A duty cycle of a shared, saturated thread lasts several intervals.
        int newLimit = isSaturated
                ? Math.max(MIN_LIMIT, (int) (limit * Math.pow(DECREASE_FACTOR, (double) intervalCount)))
                : limit + limit / 4;
        limit = Math.min(computeMaxLimit(), newLimit);
    }

    private int computeMaxLimit() {
        return maxLimit * (int) Math.min(MAX_LATENCY_FACTOR, 1 + excessLatencyNs / TARGET_LATENCY_NS);
    }
}
