package com.rakestone.gateway.sequencer;

/**
 * Detects a stage that is blocked in most ticks. A tick with progress cancels only one tick without, since a stage on
 * a slow disk completes each read before any timeout and still delays its strategies without bound.
 */
final class StallDetector {
    private final long thresholdTickCount;

    /** Slightly above the threshold, so that a stall outlasts the progress between two slow reads. */
    private final long maxTickCount;

    private long blockedTickCount;

    StallDetector(long thresholdTickCount) {
        this.thresholdTickCount = thresholdTickCount;
        maxTickCount = thresholdTickCount + thresholdTickCount / 4;
    }

    void recordTick(boolean hasProgressed) {
        blockedTickCount = Math.max(0, Math.min(maxTickCount, blockedTickCount + (hasProgressed ? -1 : 1)));
    }

    boolean isStalled() {
        return blockedTickCount > thresholdTickCount;
    }
}
