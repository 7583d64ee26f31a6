package com.rakestone.checker;

import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.concurrent.TimeUnit;

/** Counts events in the last second. Events exactly one second apart share no window. */
final class SlidingCount {
    static final long WINDOW_NS = TimeUnit.SECONDS.toNanos(1);

    private final LongArrayFIFOQueue timesNs = new LongArrayFIFOQueue();

    /** Returns the count with the new event. Times must not decrease. */
    int addEvent(long timeNs) {
        timesNs.enqueue(timeNs);
        while (timesNs.firstLong() <= timeNs - WINDOW_NS) {
            timesNs.dequeueLong();
        }
        return timesNs.size();
    }

    void clear() {
        timesNs.clear();
    }
}
