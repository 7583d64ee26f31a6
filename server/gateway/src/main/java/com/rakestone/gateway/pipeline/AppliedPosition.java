package com.rakestone.gateway.pipeline;

import java.util.concurrent.atomic.AtomicLongArray;
import org.agrona.BitUtil;

/** How far the engine stage has applied the journal, and how far a peer has confirmed the result. */
public final class AppliedPosition {
    /** The values are written in every duty cycle, so they share their cache line with nothing else. */
    private static final int INDEX_SLOT = BitUtil.CACHE_LINE_LENGTH / Long.BYTES;

    private static final int TIME_SLOT = INDEX_SLOT + 1;

    private final AtomicLongArray slots = new AtomicLongArray(2 * TIME_SLOT);

    private volatile long confirmedIndex;

    public void publishPosition(long index, long journalTimeNs) {
        slots.setRelease(TIME_SLOT, journalTimeNs);
        slots.setRelease(INDEX_SLOT, index);
    }

    /** The sequencer sets the highest index at which a peer had the same state digest. */
    public void setConfirmedIndex(long index) {
        confirmedIndex = index;
    }

    public long getConfirmedIndex() {
        return confirmedIndex;
    }

    public long getIndex() {
        return slots.get(INDEX_SLOT);
    }

    public long getJournalTimeNs() {
        return slots.get(TIME_SLOT);
    }
}
