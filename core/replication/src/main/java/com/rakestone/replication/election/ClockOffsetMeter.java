package com.rakestone.replication.election;

import com.rakestone.replication.log.JournalEditor;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.EpochNanoClock;

/**
 * Measures the local wall clock minus the primary's. A heartbeat's delay only raises a sample, so the offset is the
 * minimum of the last two windows. See journal/withheld-orders.md.
 */
final class ClockOffsetMeter {
    private static final long WINDOW_NS = TimeUnit.SECONDS.toNanos(1);

    /** A lower value may be network delay, which would accumulate over takeovers. */
    static final long MIN_OFFSET_NS = TimeUnit.MILLISECONDS.toNanos(10);

    private final JournalEditor journalEditor;
    private final EpochNanoClock wallClock;
    private long sampledEpoch;
    private long windowStartNs;
    private long minimumNs;
    private long previousMinimumNs;

    ClockOffsetMeter(JournalEditor journalEditor, EpochNanoClock wallClock) {
        this.journalEditor = journalEditor;
        this.wallClock = wallClock;
    }

    void samplePrimaryHeartbeat(long epoch, long journalTimeNs, long nowNs) {
        if (epoch != journalEditor.getAppendedEpoch()) {
            return;
        }
        if (epoch != sampledEpoch || nowNs - windowStartNs >= WINDOW_NS) {
            previousMinimumNs = epoch == sampledEpoch ? minimumNs : Long.MAX_VALUE;
            minimumNs = Long.MAX_VALUE;
            sampledEpoch = epoch;
            windowStartNs = nowNs;
        }
        minimumNs = Math.min(minimumNs, wallClock.nanoTime() - journalEditor.getWallClockBaseNs() - journalTimeNs);
    }

    /**
     * Returns the offset to the primary of the last batch, or 0 if it is unknown or insignificant. A single window may
     * hold only a backlog of old heartbeats.
     */
    long getOffsetNs() {
        long offsetNs = Math.min(minimumNs, previousMinimumNs);
        boolean isKnown = sampledEpoch == journalEditor.getAppendedEpoch() && previousMinimumNs != Long.MAX_VALUE;
        return isKnown && Math.abs(offsetNs) >= MIN_OFFSET_NS ? offsetNs : 0;
    }
}
