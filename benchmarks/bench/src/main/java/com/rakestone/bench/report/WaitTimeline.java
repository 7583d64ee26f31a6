package com.rakestone.bench.report;

import java.util.Comparator;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/** The longest wait among the requests due in each 10 ms of a run. Times are relative to time 0. Thread-safe. */
final class WaitTimeline {
    private static final long INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);

    /** A backlog has cleared when the requests due in an interval all wait less than this. */
    private static final long NORMAL_WAIT_NS = TimeUnit.MILLISECONDS.toNanos(10);

    private final AtomicLongArray maxWaitsNs;

    WaitTimeline(long durationNs) {
        maxWaitsNs = new AtomicLongArray(Math.toIntExact(durationNs / INTERVAL_NS + 1));
    }

    void recordWait(long dueTimeNs, long waitNs) {
        int index = toIndex(dueTimeNs);
        if (waitNs > maxWaitsNs.get(index)) {
            maxWaitsNs.accumulateAndGet(index, waitNs, Math::max);
        }
    }

    long getMaxWaitNs(long fromTimeNs, long toTimeNs) {
        return findWorstIndex(fromTimeNs, toTimeNs).map(maxWaitsNs::get).orElse(0L);
    }

    /** Returns when waits were normal again after the longest wait in the range had ended. */
    long getClearedTimeNs(long fromTimeNs, long toTimeNs) {
        Optional<Integer> worstIndex = findWorstIndex(fromTimeNs, toTimeNs).filter(this::hasBacklog);
        long clearedTimeNs = fromTimeNs;
        for (int index = worstIndex.orElse(maxWaitsNs.length()); index < toIndex(toTimeNs); index++) {
            if (hasBacklog(index)) {
                clearedTimeNs = Math.max(clearedTimeNs, index * INTERVAL_NS + maxWaitsNs.get(index));
            } else if (index * INTERVAL_NS >= clearedTimeNs) {
                break;
            }
        }
        return clearedTimeNs;
    }

    private boolean hasBacklog(int index) {
        return maxWaitsNs.get(index) >= NORMAL_WAIT_NS;
    }

    private Optional<Integer> findWorstIndex(long fromTimeNs, long toTimeNs) {
        return IntStream.range(toIndex(fromTimeNs), toIndex(toTimeNs))
                .boxed()
                .max(Comparator.comparingLong(maxWaitsNs::get));
    }

    private int toIndex(long timeNs) {
        return (int) Math.min(maxWaitsNs.length(), Math.max(0, timeNs / INTERVAL_NS));
    }
}
