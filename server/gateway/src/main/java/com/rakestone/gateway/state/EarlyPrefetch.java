package com.rakestone.gateway.state;

import com.rakestone.engine.EntryPrefetcher;
import com.rakestone.transport.FrameHandler;
import com.rakestone.transport.FrameQueue;
import org.agrona.DirectBuffer;

/**
 * Takes the cache misses of a primary's entries while they are being synced, and tracks which committed entries that
 * has covered. Hints may be dropped, so the answer is an estimate; a wrong one costs only time. See
 * journal/order-path-latency.md.
 */
final class EarlyPrefetch implements FrameHandler {
    /** About 1,000 entries. The rows of more would evict each other from the L2 cache before they are used. */
    static final int MAX_PENDING_LENGTH = 40 << 10;

    private final FrameQueue hints;
    private final EntryPrefetcher prefetcher;
    private final byte[] entries = new byte[MAX_PENDING_LENGTH];

    /** The bytes of the entries that were hinted and have not been applied. */
    private long pendingLength;

    /** The oldest part of {@link #pendingLength}, up to the end of the last hint that was skipped. */
    private long uncachedLength;

    EarlyPrefetch(FrameQueue hints, EntryPrefetcher prefetcher) {
        this.hints = hints;
        this.prefetcher = prefetcher;
    }

    void pollHints() {
        hints.poll(this, Integer.MAX_VALUE);
        prefetcher.loadRows();
    }

    @Override
    public boolean onFrame(int type, DirectBuffer buffer, int offset, int length) {
        pendingLength += length;
        if (pendingLength <= MAX_PENDING_LENGTH) {
            buffer.getBytes(offset, entries, 0, length);
            prefetcher.addEntries(entries, 0, length);
        } else {
            uncachedLength = pendingLength;
        }
        return true;
    }

    /** Accounts for the next {@code length} bytes of committed entries, and returns whether they were prefetched. */
    boolean consumeEntries(int length) {
        if (length > pendingLength) {
            // A hint is queued before its batch. Counting it later would leave pendingLength too high.
            pollHints();
        }
        boolean isCached = uncachedLength == 0 && length <= pendingLength;
        pendingLength = Math.max(0, pendingLength - length);
        uncachedLength = Math.max(0, uncachedLength - length);
        return isCached;
    }

    /** Forgets the hints of an epoch that has ended, because their entries may never commit. */
    void discardHints() {
        pendingLength = 0;
        uncachedLength = 0;
    }
}
