package com.rakestone.storage.journal;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Carries requests from one cursor to the prefetcher, and batches back. */
final class PrefetchChannel {
    final boolean isPinOptional;

    private final JournalRing ring;
    private final Runnable wakePrefetcher;
    private final AtomicLong pinnedIndex = new AtomicLong(Long.MAX_VALUE);
    private volatile @Nullable PrefetchRequest request;
    private int requestCount;

    PrefetchChannel(JournalRing ring, Runnable wakePrefetcher, boolean isPinOptional) {
        this.isPinOptional = isPinOptional;
        this.ring = ring;
        this.wakePrefetcher = wakePrefetcher;
    }

    /** Wraps the batch that contains {@code index} if it has arrived. Between cancellations, {@code index} only rises. */
    boolean pollBatch(long index, long limitIndex, Batch batch) {
        PrefetchRequest current = request;
        if (current == null) {
            current = new PrefetchRequest(requestCount++ & Integer.MAX_VALUE, index, limitIndex);
            request = current;
            wakePrefetcher.run();
        }
        current.limitIndex = limitIndex;
        while (ring.hasRecord()) {
            if (ring.getTag() == current.id
                    && batch.wrap(ring.getBuffer(), ring.getBodyOffset()).getLastIndex() >= index) {
                return true;
            }
            ring.advance();
            ring.release();
        }
        return false;
    }

    @Nullable
    JournalDamage getDamage() {
        PrefetchRequest current = request;
        return current == null ? null : current.damage;
    }

    void cancelRequest() {
        if (request != null) {
            request = null;
        }
    }

    @Nullable
    PrefetchRequest getRequest() {
        return request;
    }

    JournalRing getRing() {
        return ring;
    }

    void setPinnedIndex(long index) {
        pinnedIndex.setRelease(index);
    }

    long getPinnedIndex() {
        return pinnedIndex.get();
    }
}
