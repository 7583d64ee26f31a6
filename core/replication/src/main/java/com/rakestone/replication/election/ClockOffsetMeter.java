package com.rakestone.replication.election;

import com.rakestone.replication.log.JournalEditor;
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

    /**
     * Returns the offset to the primary of the last batch, or 0 if it is unknown or insignificant. A single window may
     * hold only a backlog of old heartbeats, so a short epoch uses the measurement of the one before.
     */
    long getOffsetNs() {
        long offsetNs = Math.min(minimumNs, previousMinimumNs);
        boolean isKnown = sampledEpoch == appendedEpoch.getAsLong() && previousMinimumNs != Long.MAX_VALUE;
        if (!isKnown
                && localBaseNs != UNKNOWN
                && Math.abs(wallClock.nanoTime() - localBaseTimeNs) <= MAX_CARRIED_AGE_NS) {
            offsetNs = localBaseNs - wallClockBaseNs.getAsLong();
            isKnown = true;
        }
        return isKnown && Math.abs(offsetNs) >= MIN_OFFSET_NS ? offsetNs : 0;
    }
}
