package com.rakestone.client;

import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.EpochNanoClock;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.SystemNanoClock;

/**
 * A monotonic clock that also counts the host's suspensions, which only the wall clock shows. A forward step of the wall
 * clock counts too; it ages only the requests that are pending at that time.
 */
final class ContinuousClock implements NanoClock {
    /** A suspension takes more monotonic time than this, so most readings can skip the wall clock. */
    private static final long CHECK_INTERVAL_NS = TimeUnit.MICROSECONDS.toNanos(100);

    private static final long MIN_SUSPENSION_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private final NanoClock monotonicClock;
    private final EpochNanoClock wallClock;
    private long checkTimeNs;
    private long checkWallTimeNs;
    private long totalSuspensionNs;
    private long lastSuspensionNs;
    private long resumeTimeNs;

    ContinuousClock(NanoClock monotonicClock, EpochNanoClock wallClock) {
        this.monotonicClock = monotonicClock;
        this.wallClock = wallClock;
        checkTimeNs = monotonicClock.nanoTime();
        checkWallTimeNs = wallClock.nanoTime();
    }

    /** Only the system's clock can be compared with the system's wall clock. */
    static ContinuousClock of(NanoClock clock) {
        return new ContinuousClock(
                clock,
                clock instanceof SystemNanoClock
                        ? () -> TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis())
                        : clock::nanoTime);
    }

    @Override
    public long nanoTime() {
        return convertCurrentTime(monotonicClock.nanoTime());
    }

    long convertCurrentTime(long monotonicTimeNs) {
        if (monotonicTimeNs - checkTimeNs >= CHECK_INTERVAL_NS) {
            detectSuspension(monotonicTimeNs);
        }
        return monotonicTimeNs + totalSuspensionNs;
    }

    /** A time before the detection of the last suspension counts as one before that suspension. */
    long convertEarlierTime(long monotonicTimeNs) {
        return monotonicTimeNs + totalSuspensionNs - (monotonicTimeNs - resumeTimeNs < 0 ? lastSuspensionNs : 0);
    }

    /** The monotonic interval encloses the wall clock's, so a pause between two readings is no suspension. */
    private void detectSuspension(long monotonicTimeNs) {
        long wallTimeNs = wallClock.nanoTime();
        long suspensionNs = (wallTimeNs - checkWallTimeNs) - (monotonicClock.nanoTime() - checkTimeNs);
        if (suspensionNs >= MIN_SUSPENSION_NS) {
            totalSuspensionNs += suspensionNs;
            lastSuspensionNs = suspensionNs;
            resumeTimeNs = monotonicTimeNs;
        }
        checkTimeNs = monotonicTimeNs;
        checkWallTimeNs = wallTimeNs;
    }
}
