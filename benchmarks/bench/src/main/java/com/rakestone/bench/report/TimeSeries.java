package com.rakestone.bench.report;

import com.rakestone.bench.support.LatencyHistogram;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The rates and waits of each second of a run. Times are relative to time 0. */
final class TimeSeries {
    private final List<LatencyHistogram> waits;
    private final AtomicLongArray completedCounts;

    TimeSeries(int secondCount) {
        waits = Stream.generate(LatencyHistogram::createPreallocated)
                .limit(secondCount)
                .toList();
        completedCounts = new AtomicLongArray(secondCount);
    }

    List<Point> toPoints() {
        return IntStream.range(0, waits.size())
                .mapToObj(second -> new Point(
                        second,
                        waits.get(second).getCount(),
                        completedCounts.get(second),
                        waits.get(second).toPercentiles()))
                .toList();
    }

    /**
     * One second.
     *
     * @param offered the requests that were due
     * @param completed the requests whose wait ended
     * @param waitUs the waits of the requests that were due
     */
    record Point(int second, long offered, long completed, LatencyHistogram.Percentiles waitUs) {}

    /** Collects one thread's requests, which come in time order, and adds them to the series a second at a time. */
    final class Recorder {
        private final long[] localCompletedCounts = new long[waits.size()];
        private LatencyHistogram localWaits = LatencyHistogram.createPreallocated();
        private int currentSecond;

        void recordWait(long dueTimeNs, long waitNs) {
            int second = (int) TimeUnit.NANOSECONDS.toSeconds(dueTimeNs);
            if (second != currentSecond) {
                flushWaits();
                currentSecond = second;
            }
            localWaits.recordNs(waitNs);
            long endSecond = TimeUnit.NANOSECONDS.toSeconds(dueTimeNs + Math.max(0, waitNs));
            if (endSecond < localCompletedCounts.length) {
                localCompletedCounts[(int) endSecond]++;
            }
        }

        void flushAll() {
            flushWaits();
            for (int second = 0; second < localCompletedCounts.length; second++) {
                completedCounts.addAndGet(second, localCompletedCounts[second]);
            }
        }

        private void flushWaits() {
            waits.get(currentSecond).addAll(localWaits);
            localWaits = LatencyHistogram.createPreallocated();
        }
    }
}
