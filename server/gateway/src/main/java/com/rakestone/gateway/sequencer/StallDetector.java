package com.rakestone.gateway.sequencer;

import com.rakestone.gateway.pipeline.ProgressFlag;
import com.rakestone.transport.IntervalTimer;
import java.util.concurrent.TimeUnit;

/**
 * Detects a stage that is blocked in most ticks. A tick with progress cancels only one tick without, since a stage on
 * a slow disk completes each read before any timeout and still delays its strategies without bound.
 */
final class StallDetector {
    /** The idle history stage runs a duty cycle every 2 ms, so it would appear blocked in most ticks of 1 ms. */
    private static final long MIN_TICK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(4);

    private final IntervalTimer timer;
    private final long thresholdTickCount;

    /** Slightly above the threshold, so that a stall outlasts the progress between two slow reads. */
    private final long maxTickCount;

    private long blockedTickCount;

    StallDetector(long thresholdTickCount, long tickIntervalNs, long nowNs) {
        timer = new IntervalTimer(Math.max(tickIntervalNs, MIN_TICK_INTERVAL_NS), nowNs);
        this.thresholdTickCount = thresholdTickCount;
        maxTickCount = thresholdTickCount + thresholdTickCount / 4;
    }

    void pollProgress(ProgressFlag progress, long nowNs) {
        if (timer.pollTick(nowNs)) {
            int increment = progress.consumeProgress() ? -1 : 1;
            blockedTickCount = Math.max(0, Math.min(maxTickCount, blockedTickCount + increment));
        }
    }

    boolean isStalled() {
        return blockedTickCount > thresholdTickCount;
    }
}
