package com.rakestone.replication.election;

import org.agrona.concurrent.EpochNanoClock;
import org.agrona.concurrent.NanoClock;

/**
 * Detects backward steps of the wall clock. A forward step cannot be told from a suspension of the host, which must count
 * against send deadlines. See journal/withheld-orders.md.
 */
final class ClockStepDetector {
    private final EpochNanoClock wallClock;
    private final NanoClock monotonicClock;
    private long previousDifferenceNs;

    ClockStepDetector(EpochNanoClock wallClock, NanoClock monotonicClock) {
        this.wallClock = wallClock;
        this.monotonicClock = monotonicClock;
        previousDifferenceNs = readDifferenceNs();
    }

    /** Returns the negative step since the previous call, or 0. */
    long pollBackwardStepNs() {
        long differenceNs = readDifferenceNs();
        if (isBackwardStep(differenceNs)) {
            // A pause between the two reads lowers only one sample.
            differenceNs = Math.max(differenceNs, readDifferenceNs());
        }
        long stepNs = isBackwardStep(differenceNs) ? differenceNs - previousDifferenceNs : 0;
        previousDifferenceNs = differenceNs;
        return stepNs;
    }

    private boolean isBackwardStep(long differenceNs) {
        return differenceNs - previousDifferenceNs <= -DeadlineClock.MIN_OFFSET_NS;
    }

    private long readDifferenceNs() {
        return wallClock.nanoTime() - monotonicClock.nanoTime();
    }
}
