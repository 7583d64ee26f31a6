package com.rakestone.gateway.strategy;

import com.rakestone.gateway.pipeline.EngineChannel;
import com.rakestone.transport.IntervalTimer;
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

    private final int maxLimit;
    private final IntervalTimer timer;
    private int limit;
    private long takeoverEndTimeNs;
    private long burstDurationNs;
    private long lastLatencyNs;

    InFlightLimit(int maxLimit, long nowNs) {
        this.maxLimit = maxLimit;
        limit = maxLimit;
        takeoverEndTimeNs = nowNs;
        timer = new IntervalTimer(ADJUSTMENT_INTERVAL_NS, nowNs);
    }

    int getLimit() {
        return limit;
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
        burstDurationNs = 2 * excessLatencyNs;
    }

    /** {@code backlogStartTimeNs} is {@link EngineChannel#backlogStartTimeNs}. */
    void adjustLimit(long backlogStartTimeNs, long nowNs) {
        if (timer.pollTick(nowNs)) {
            boolean isSaturated = backlogStartTimeNs <= nowNs - ADJUSTMENT_INTERVAL_NS - burstDurationNs
                    && lastLatencyNs > TARGET_LATENCY_NS
                    && nowNs - takeoverEndTimeNs >= 0;
            limit = Math.min(maxLimit, isSaturated ? Math.max(MIN_LIMIT, limit - limit / 8) : limit + limit / 4);
        }
    }
}
