package com.rakestone.gateway.state;

import java.util.concurrent.TimeUnit;

/**
 * Decides after which batches the state digest is reported. Two replicas can compare only equal indexes, so the points
 * depend on the journal: each interval of entries, each period of journal time, and the last batch before an idle period.
 */
final class DigestSchedule {
    private static final long PERIOD_NS = TimeUnit.MILLISECONDS.toNanos(250);

    /** It also bounds the rate of reports in a replay, where the periods pass quickly. */
    private static final long IDLE_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(10);

    private final long intervalEntries;
    private long appliedIndex;
    private long period;
    private long reportedIndex;
    private long sampledIndex;
    private long sampleTimeNs;
    private boolean hasReportedSinceSample;

    DigestSchedule(long intervalEntries, long nowNs) {
        this.intervalEntries = intervalEntries;
        sampleTimeNs = nowNs;
    }

    /** Returns whether the digest is due after the batch that ends at {@code index}. */
    boolean pollAfterBatch(long index, long journalTimeNs) {
        boolean isDue = index / intervalEntries != appliedIndex / intervalEntries
                || (journalTimeNs / PERIOD_NS != period && !hasReportedSinceSample);
        appliedIndex = index;
        period = journalTimeNs / PERIOD_NS;
        if (isDue) {
            reportedIndex = index;
            hasReportedSinceSample = true;
        }
        return isDue;
    }

    /** Returns whether the digest is due because no batch has followed {@code index}. */
    boolean pollIdle(long index, long nowNs) {
        if (nowNs - sampleTimeNs < IDLE_TIMEOUT_NS) {
            return false;
        }
        boolean isDue = index == sampledIndex && index != reportedIndex;
        sampledIndex = index;
        sampleTimeNs = nowNs;
        hasReportedSinceSample = false;
        if (isDue) {
            reportedIndex = index;
        }
        return isDue;
    }

    void onSnapshotLoaded() {
        reportedIndex = 0;
    }
}
