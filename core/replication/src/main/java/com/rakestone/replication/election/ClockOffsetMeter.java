package com.rakestone.replication.election;

import com.rakestone.replication.log.JournalEditor;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.agrona.concurrent.EpochNanoClock;

/**
 * Measures the local wall clock minus the primary's. A heartbeat's delay only raises a sample, so the offset is the
 * minimum of the last two windows. See journal/withheld-orders.md.
 */
final class ClockOffsetMeter {
    private static final long WINDOW_NS = TimeUnit.SECONDS.toNanos(1);

    /** A lower value may be network delay, which would accumulate over takeovers. */
    static final long MIN_OFFSET_NS = TimeUnit.MILLISECONDS.toNanos(10);

    /** An older measurement is not carried into another epoch. */
    private static final long MAX_CARRIED_AGE_NS = 3 * WINDOW_NS;

    private static final long UNKNOWN = Long.MAX_VALUE;

    private final LongSupplier appendedEpoch;
    private final LongSupplier wallClockBaseNs;
    private final EpochNanoClock wallClock;
    private long sampledEpoch;
    private long windowStartNs;
    private long minimumNs;
    private long previousMinimumNs;

    /** The local wall clock minus the journal time, from the last two complete windows. It holds for any primary. */
    private long localBaseNs = UNKNOWN;

    private long localBaseTimeNs;
    private long electionStartNs;
    private long reportedOffsetNs;

    ClockOffsetMeter(JournalEditor journalEditor, EpochNanoClock wallClock) {
        this(journalEditor::getAppendedEpoch, journalEditor::getWallClockBaseNs, wallClock);
    }

    ClockOffsetMeter(LongSupplier appendedEpoch, LongSupplier wallClockBaseNs, EpochNanoClock wallClock) {
        this.appendedEpoch = appendedEpoch;
        this.wallClockBaseNs = wallClockBaseNs;
        this.wallClock = wallClock;
    }

    void samplePrimaryHeartbeat(long epoch, long journalTimeNs, long nowNs) {
        if (epoch != appendedEpoch.getAsLong()) {
            return;
        }
        if (epoch != sampledEpoch || nowNs - windowStartNs >= WINDOW_NS) {
            previousMinimumNs = epoch == sampledEpoch ? minimumNs : Long.MAX_VALUE;
            minimumNs = Long.MAX_VALUE;
            sampledEpoch = epoch;
            windowStartNs = nowNs;
        }
        long wallClockNs = wallClock.nanoTime();
        minimumNs = Math.min(minimumNs, wallClockNs - wallClockBaseNs.getAsLong() - journalTimeNs);
        if (previousMinimumNs != UNKNOWN) {
            localBaseNs = Math.min(minimumNs, previousMinimumNs) + wallClockBaseNs.getAsLong();
            localBaseTimeNs = wallClockNs;
        }
    }

    /** Must precede the first vote request. */
    void beginElection() {
        electionStartNs = wallClock.nanoTime();
        reportedOffsetNs = 0;
    }

    /**
     * A voter has read {@code primaryTimeNs} at an unknown moment of the election. The lowest offset that this permits
     * extends no deadline, unless the two clocks may agree.
     */
    void addVoterReport(long primaryTimeNs) {
        long maxOffsetNs = wallClock.nanoTime() - primaryTimeNs;
        long minOffsetNs = Math.min(maxOffsetNs, electionStartNs - primaryTimeNs);
        reportedOffsetNs = minOffsetNs >= MIN_OFFSET_NS || maxOffsetNs <= -MIN_OFFSET_NS ? minOffsetNs : 0;
    }

    /** Returns the offset to the primary of the last batch, as measured or else reported; 0 if unknown or insignificant. */
    long getOffsetNs() {
        long offsetNs = getMeasuredOffsetNs();
        return offsetNs == UNKNOWN ? reportedOffsetNs : offsetNs;
    }

    /** Returns the current time on that primary's wall clock, or empty without a measurement. */
    OptionalLong estimatePrimaryClock() {
        long offsetNs = getMeasuredOffsetNs();
        return offsetNs == UNKNOWN ? OptionalLong.empty() : OptionalLong.of(wallClock.nanoTime() - offsetNs);
    }

    /** A single window may hold only a backlog of old heartbeats, so a short epoch uses the measurement of the one before. */
    private long getMeasuredOffsetNs() {
        long offsetNs;
        if (sampledEpoch != 0 && sampledEpoch == appendedEpoch.getAsLong() && previousMinimumNs != UNKNOWN) {
            offsetNs = Math.min(minimumNs, previousMinimumNs);
        } else if (localBaseNs != UNKNOWN && Math.abs(wallClock.nanoTime() - localBaseTimeNs) <= MAX_CARRIED_AGE_NS) {
            offsetNs = localBaseNs - wallClockBaseNs.getAsLong();
        } else {
            return UNKNOWN;
        }
        return Math.abs(offsetNs) >= MIN_OFFSET_NS ? offsetNs : 0;
    }
}
