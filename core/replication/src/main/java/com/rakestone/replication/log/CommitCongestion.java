package com.rakestone.replication.log;

import java.util.concurrent.TimeUnit;

/**
 * Decides whether a catch-up delays the primary's commits, by comparing their latency with its value without one. A
 * commit that is slow for another reason, such as a distant standby, is no reason to slow a catch-up.
 */
public final class CommitCongestion {
    private static final long PERIOD_NS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final double MAX_LATENCY_FACTOR = 1.25;

    private final EntryDelay commitDelay = new EntryDelay();
    private final long minCongestedEntries;
    private final long maxUncongestedEntries;
    private long latencyNs;
    private long periodEndNs;
    private long periodPeakNs;
    private long previousPeakNs;
    private long periodCountSinceFullRate;
    private long baselineNs;

    CommitCongestion(long windowEntries) {
        minCongestedEntries = windowEntries / 16;
        maxUncongestedEntries = windowEntries / 2;
    }

    /** The baseline is the lower peak of the last two periods in which no catch-up ran at its full rate. */
    public void sampleLatency(long nowNs, long commitIndex, long lastIndex) {
        latencyNs = commitDelay.updateDelayNs(nowNs, commitIndex, lastIndex);
        periodPeakNs = Math.max(periodPeakNs, latencyNs);
        if (nowNs >= periodEndNs) {
            if (++periodCountSinceFullRate > 2) {
                baselineNs = Math.min(previousPeakNs, periodPeakNs);
            }
            previousPeakNs = periodPeakNs;
            periodPeakNs = 0;
            periodEndNs = nowNs + PERIOD_NS;
        }
    }

    void recordFullRateCatchUp() {
        periodCountSinceFullRate = 0;
    }

    boolean isCongested(long uncommittedEntries) {
        return uncommittedEntries > maxUncongestedEntries
                || (uncommittedEntries > minCongestedEntries && latencyNs > MAX_LATENCY_FACTOR * baselineNs);
    }
}
