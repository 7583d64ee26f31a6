package com.rakestone.storage.journal;

import org.jspecify.annotations.Nullable;

/** A cursor's request for the batches from {@code firstIndex} on. */
final class PrefetchRequest {
    /** Tags the request's records, so that the cursor can skip those of canceled requests. */
    final int id;

    final long firstIndex;

    /** Written by the cursor: the highest index that the segments are known to hold in its current version. */
    volatile long limitIndex;

    /** Written by the prefetcher, after the last intact batch. */
    volatile @Nullable JournalDamage damage;

    PrefetchRequest(int id, long firstIndex, long limitIndex) {
        this.id = id;
        this.firstIndex = firstIndex;
        this.limitIndex = limitIndex;
    }
}
