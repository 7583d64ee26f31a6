package com.rakestone.protocol.timing;

import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.Stream;

/** The times at which one gateway's latest sampled entries passed each {@link Probe}. No writer waits for a reader. */
@SuppressWarnings("EnumOrdinal") // An array lookup is the cheapest.
public final class ProbeTimes {
    /** An entry is sampled if its index is a multiple of this, so all replicas and clients sample the same entries. */
    public static final int SAMPLE_INTERVAL = 32;

    /** The number of samples that are retained. */
    public static final int CAPACITY = 32 * 1024;

    public static final long NO_TIME = 0;

    private static final int LAST_INDEX_OFFSET = 2 * CAPACITY;

    /** The instance to which the probes write. A process runs one gateway. */
    public static final ProbeTimes INSTANCE = new ProbeTimes();

    /** For each probe, a ring of (index, time) pairs, and then the last index. */
    private final AtomicLongArray[] rings = Stream.of(Probe.values())
            .map(probe -> new AtomicLongArray(LAST_INDEX_OFFSET + 1))
            .toArray(AtomicLongArray[]::new);

    /** Returns the index of the last sampled entry that passed {@code probe}, or 0. */
    public long getLastIndex(Probe probe) {
        return rings[probe.ordinal()].get(LAST_INDEX_OFFSET);
    }

    /** Returns {@link #NO_TIME} if the entry is not sampled, has not passed {@code probe} or is no longer retained. */
    public long getTimeNs(Probe probe, long index) {
        AtomicLongArray ring = rings[probe.ordinal()];
        int offset = getOffset(index);
        long timeNs = ring.get(offset) == index ? ring.get(offset + 1) : NO_TIME;
        return ring.get(offset) == index ? timeNs : NO_TIME;
    }

    void putTime(Probe probe, long index, long timeNs) {
        AtomicLongArray ring = rings[probe.ordinal()];
        int offset = getOffset(index);
        // Invalidates the slot first, so that no reader pairs the new time with the old index.
        ring.setRelease(offset, -1);
        ring.setRelease(offset + 1, timeNs);
        ring.setRelease(offset, index);
        ring.setRelease(LAST_INDEX_OFFSET, index);
    }

    private static int getOffset(long index) {
        return 2 * (int) ((index / SAMPLE_INTERVAL) & (CAPACITY - 1));
    }
}
