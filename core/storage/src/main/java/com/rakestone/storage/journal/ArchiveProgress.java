package com.rakestone.storage.journal;

import java.util.concurrent.atomic.AtomicLong;

/** How far the journal is archived, and how far it must be. Thread-safe. */
public final class ArchiveProgress {
    private final AtomicLong requestedIndex = new AtomicLong();
    private volatile long archivedIndex;
    private volatile long copiedIndex;
    private volatile long lastGapIndex;

    /** Archives the entries through {@code commitIndex}, a committed batch boundary, without waiting for snapshots. */
    public void requestArchive(long commitIndex) {
        requestedIndex.accumulateAndGet(commitIndex, Math::max);
    }

    /** Returns the index through which every readable entry is in a durable archive. It is 0 after a restart. */
    public long getArchivedIndex() {
        return archivedIndex;
    }

    /** As {@link #getArchivedIndex}, but includes the archive that is being written, and is not durable yet. */
    public long getCopiedIndex() {
        return Math.max(copiedIndex, archivedIndex);
    }

    /** Returns the end of the latest range in which damage or an installed snapshot left a gap, or 0. */
    public long getLastGapIndex() {
        return lastGapIndex;
    }

    long getRequestedIndex() {
        return requestedIndex.get();
    }

    void setArchivedIndex(long index) {
        archivedIndex = index;
    }

    void setCopiedIndex(long index) {
        copiedIndex = index;
    }

    void setLastGapIndex(long index) {
        lastGapIndex = index;
    }
}
