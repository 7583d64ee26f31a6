package com.rakestone.replication;

import com.rakestone.storage.journal.Journal;

/** Measures the time from an entry's append to its sync, for one sampled entry at a time. */
final class SyncDelay {
    private final Journal journal;
    private long sampleIndex;
    private long sampleTimeNs;
    private long previousDelayNs;

    SyncDelay(Journal journal) {
        this.journal = journal;
    }

    /** Returns the delay of the previous sample, or the age of the current one if that is longer. */
    long updateDelayNs(long nowNs) {
        // A truncation can remove the sampled entry.
        if (journal.getSyncedIndex() >= Math.min(sampleIndex, journal.getLastIndex())) {
            previousDelayNs = nowNs - sampleTimeNs;
            sampleIndex = journal.getLastIndex();
            sampleTimeNs = nowNs;
        }
        return Math.max(previousDelayNs, nowNs - sampleTimeNs);
    }
}
