package com.rakestone.gateway.strategy;

/**
 * Estimates how fast one logon's backlog drains. A stall says nothing about the rate that will follow it, so the estimate
 * is never below the rate before the backlog. See journal/overload.md.
 */
final class DrainRate {
    private static final int MIN_BACKLOG_TICK_COUNT = 4;
    private static final int SMOOTHING_DIVISOR = 8;

    /** The smoothed answers per tick without a backlog. */
    private double normalAnswerCount;

    /** Of the ticks of the current backlog that had an answer: their number, and the most answers in a recent one. */
    private long backlogTickCount;

    private double peakAnswerCount;

    void addTick(int answerCount, boolean hasBacklog) {
        if (!hasBacklog) {
            normalAnswerCount += (answerCount - normalAnswerCount) / SMOOTHING_DIVISOR;
            backlogTickCount = 0;
            peakAnswerCount = 0;
        } else if (answerCount > 0) {
            backlogTickCount++;
            peakAnswerCount = Math.max(answerCount, peakAnswerCount - peakAnswerCount / SMOOTHING_DIVISOR);
        }
    }

    /** Returns whether there is a backlog that has had answers in enough ticks for an estimate. */
    boolean isMeasured() {
        return backlogTickCount >= MIN_BACKLOG_TICK_COUNT;
    }

    double estimateAnswerCount(long durationNs) {
        return Math.max(normalAnswerCount, peakAnswerCount) * (double) durationNs / StrategyAgent.TICK_INTERVAL_NS;
    }
}
