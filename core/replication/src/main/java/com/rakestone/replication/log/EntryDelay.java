package com.rakestone.replication.log;

/** Measures the time from an entry's append to its sync or commit, for one sampled entry at a time. */
public final class EntryDelay {
    private long sampleIndex;
    private long sampleTimeNs;
    private long previousDelayNs;
    private boolean isSamplePending;
    private long pendingWaitNs;
    private long completedWaitNs;

    /**
     * Returns how long the current or the previous sample was seen to be incomplete. Unlike {@link #updateDelayNs}, it
     * does not grow with the caller's duty cycle, and an idle period does not change it.
     */
    public long getObservedWaitNs() {
        return Math.max(pendingWaitNs, completedWaitNs);
    }

    /** Returns the delay of the previous sample, or the age of the current one if that is longer. */
    public long updateDelayNs(long nowNs, long completedIndex, long lastIndex) {
        // A truncation can remove the sampled entry.
        if (completedIndex >= Math.min(sampleIndex, lastIndex)) {
            previousDelayNs = nowNs - sampleTimeNs;
            completedWaitNs = isSamplePending ? pendingWaitNs : completedWaitNs;
            isSamplePending = completedIndex < lastIndex;
            sampleIndex = lastIndex;
            sampleTimeNs = nowNs;
        }
        pendingWaitNs = nowNs - sampleTimeNs;
        return Math.max(previousDelayNs, pendingWaitNs);
    }
}
