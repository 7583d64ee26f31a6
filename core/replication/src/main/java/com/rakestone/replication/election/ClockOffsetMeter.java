package com.rakestone.replication.election;

import com.rakestone.replication.log.JournalEditor;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.LongBinaryOperator;
import java.util.function.LongSupplier;
import org.agrona.concurrent.EpochNanoClock;
import org.agrona.concurrent.NanoClock;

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
    private final LongBinaryOperator hiddenSetbackNs;
    private final EpochNanoClock wallClock;
    private final NanoClock monotonicClock;
    private long sampledEpoch;
    private long windowStartNs;
    private long minimumNs;
    private long previousMinimumNs;

    /** The primary's wall clock minus the journal time, to which both minima refer. */
    private long sampledBaseNs;

    /** The minimum of the wall clock minus the monotonic clock in each window. Only a step or a suspension changes it. */
    private long clockDifferenceNs;

    private long previousClockDifferenceNs;

    /** That difference in the windows of {@link #localBaseNs}. */
    private long measuredClockDifferenceNs;

    /** The local wall clock minus the journal time, from the last two complete windows. It holds for any primary. */
    private long localBaseNs = UNKNOWN;

    private long localBaseTimeNs;
    private long electionStartNs;
    private long reportedOffsetNs;

    ClockOffsetMeter(JournalEditor journalEditor, EpochNanoClock wallClock, NanoClock monotonicClock) {
        this(
                journalEditor::getAppendedEpoch,
                journalEditor::getWallClockBaseNs,
                journalEditor::computeHiddenSetbackNs,
                wallClock,
                monotonicClock);
    }

    ClockOffsetMeter(
            LongSupplier appendedEpoch,
            LongSupplier wallClockBaseNs,
            LongBinaryOperator hiddenSetbackNs,
            EpochNanoClock wallClock,
            NanoClock monotonicClock) {
        this.appendedEpoch = appendedEpoch;
        this.wallClockBaseNs = wallClockBaseNs;
        this.hiddenSetbackNs = hiddenSetbackNs;
        this.wallClock = wallClock;
        this.monotonicClock = monotonicClock;
    }

    void samplePrimaryHeartbeat(long epoch, long journalTimeNs, long nowNs) {
        if (epoch != appendedEpoch.getAsLong()) {
            return;
        }
        if (epoch == sampledEpoch) {
            long setbackNs = computePrimarySetbackNs();
            minimumNs += setbackNs;
            previousMinimumNs += previousMinimumNs == UNKNOWN ? 0 : setbackNs;
        }
        sampledBaseNs = wallClockBaseNs.getAsLong();
        if (epoch != sampledEpoch || nowNs - windowStartNs >= WINDOW_NS) {
            previousMinimumNs = epoch == sampledEpoch ? minimumNs : Long.MAX_VALUE;
            minimumNs = Long.MAX_VALUE;
            previousClockDifferenceNs = clockDifferenceNs;
            clockDifferenceNs = Long.MAX_VALUE;
            sampledEpoch = epoch;
            windowStartNs = nowNs;
        }
        long wallClockNs = wallClock.nanoTime();
        minimumNs = Math.min(minimumNs, wallClockNs - wallClockBaseNs.getAsLong() - journalTimeNs);
        clockDifferenceNs = Math.min(clockDifferenceNs, wallClockNs - nowNs);
        if (previousMinimumNs != UNKNOWN) {
            measuredClockDifferenceNs = Math.min(clockDifferenceNs, previousClockDifferenceNs);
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

    /** Returns the offset to the primary of the last batch, as measured, reported, or else bounded by the monotonic clock; 0 if unknown or insignificant. */
    long getOffsetNs() {
        long monotonicNs = monotonicClock.nanoTime();
        long wallClockNs = wallClock.nanoTime();
        long offsetNs = getMeasuredOffsetNs(computeStepNs(monotonicNs, wallClockNs));
        if (offsetNs != UNKNOWN) {
            return offsetNs;
        }
        long setbackNs = hiddenSetbackNs.applyAsLong(monotonicNs, wallClockNs);
        return reportedOffsetNs == 0 && setbackNs >= MIN_OFFSET_NS ? -setbackNs : reportedOffsetNs;
    }

    /**
     * Returns the current time on that primary's wall clock. It is empty without a measurement, and after a forward step of
     * the local clock, which cannot be told from a suspension of the host.
     */
    OptionalLong estimatePrimaryClock() {
        long monotonicNs = monotonicClock.nanoTime();
        long wallClockNs = wallClock.nanoTime();
        long stepNs = computeStepNs(monotonicNs, wallClockNs);
        long offsetNs = getMeasuredOffsetNs(stepNs);
        return offsetNs == UNKNOWN || stepNs > 0 ? OptionalLong.empty() : OptionalLong.of(wallClockNs - offsetNs);
    }

    /**
     * Returns the local wall clock's step since the measurement, or 0 if it is insignificant. {@code monotonicNs} must be
     * read first, so that a pause between the reads is no backward step.
     */
    private long computeStepNs(long monotonicNs, long wallClockNs) {
        long stepNs = wallClockNs - monotonicNs - measuredClockDifferenceNs;
        return Math.abs(stepNs) >= MIN_OFFSET_NS ? stepNs : 0;
    }

    /**
     * Returns how far the primary's wall clock has stepped back since the last sample, or 0 if that is insignificant. A
     * forward step lowers the next sample instead, unless it was a suspension of both hosts.
     */
    private long computePrimarySetbackNs() {
        long setbackNs = sampledBaseNs - wallClockBaseNs.getAsLong();
        return setbackNs >= MIN_OFFSET_NS ? setbackNs : 0;
    }

    /** A single window may hold only a backlog of old heartbeats, so a short epoch uses the measurement of the one before. */
    private long getMeasuredOffsetNs(long stepNs) {
        long offsetNs;
        if (sampledEpoch != 0 && sampledEpoch == appendedEpoch.getAsLong() && previousMinimumNs != UNKNOWN) {
            offsetNs = Math.min(minimumNs, previousMinimumNs) + computePrimarySetbackNs();
        } else if (localBaseNs != UNKNOWN && Math.abs(wallClock.nanoTime() - localBaseTimeNs) <= MAX_CARRIED_AGE_NS) {
            offsetNs = localBaseNs - wallClockBaseNs.getAsLong();
        } else {
            return UNKNOWN;
        }
        // A forward step may be a suspension, which must count against send deadlines.
        offsetNs += Math.min(stepNs, 0);
        return Math.abs(offsetNs) >= MIN_OFFSET_NS ? offsetNs : 0;
    }
}
