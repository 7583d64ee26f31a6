package com.rakestone.replication.log;

/** Measures the time from an entry's append to its sync or commit, for one sampled entry at a time. */
public final class EntryDelay {
    private long sampleIndex;
    private long sampleTimeNs;
    private long previousDelayNs;

    /** Returns the delay of the previous sample, or the age of the current one if that is longer. */
    public long updateDelayNs(long nowNs, long completedIndex, long lastIndex) {
        // A truncation can remove the sampled entry.
        if (completedIndex >= Math.min(sampleIndex, lastIndex)) {
            previousDelayNs = nowNs - sampleTimeNs;
            sampleIndex = lastIndex;
            sampleTimeNs = nowNs;
        }
        return Math.max(previousDelayNs, nowNs - sampleTimeNs);
    }
}
