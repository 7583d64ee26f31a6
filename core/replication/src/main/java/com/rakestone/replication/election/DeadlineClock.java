package com.rakestone.replication.election;

import com.rakestone.storage.metadata.SyncMarker;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.EpochNanoClock;
import org.agrona.concurrent.NanoClock;

/**
 * Continues the primary's journal time on this host, through an outage and a restart of the process, so that a takeover
 * compares no two hosts' wall clocks. The journal's own time omits part of an outage, and so cannot end a send deadline.
 * See journal/withheld-orders.md.
 */
final class DeadlineClock {
    /** A lower value may be network delay, which would accumulate over takeovers. */
    static final long MIN_OFFSET_NS = TimeUnit.MILLISECONDS.toNanos(10);

    /** A delay only lowers a sample, so the highest of two windows counts. Older ones would accumulate the clocks' drift. */
    private static final long WINDOW_NS = TimeUnit.SECONDS.toNanos(1);

    private static final long NONE = Long.MIN_VALUE;

    private final SyncMarker syncMarker;
    private final EpochNanoClock wallClock;
    private final NanoClock monotonicClock;
    private long windowStartNs;

    // Each local clock when this replica began to follow its epoch.
    private long followMonotonicNs;
    private long followWallClockNs;

    // The journal time minus each local clock.
    private long monotonicBaseNs = NONE;
    private long wallBaseNs = NONE;
    private long previousMonotonicBaseNs = NONE;
    private long previousWallBaseNs = NONE;

    DeadlineClock(SyncMarker syncMarker, EpochNanoClock wallClock, NanoClock monotonicClock) {
        this.syncMarker = syncMarker;
        this.wallClock = wallClock;
        this.monotonicClock = monotonicClock;
        windowStartNs = monotonicClock.nanoTime();
    }

    /** Only a sample ends a window, so the backlog that follows a pause does not replace what preceded it. */
    void samplePrimaryHeartbeat(long journalTimeNs) {
        long nowNs = monotonicClock.nanoTime();
        if (nowNs - windowStartNs >= WINDOW_NS) {
            windowStartNs = nowNs;
            previousMonotonicBaseNs = monotonicBaseNs;
            previousWallBaseNs = wallBaseNs;
            monotonicBaseNs = NONE;
            wallBaseNs = NONE;
        }
        monotonicBaseNs = Math.max(monotonicBaseNs, journalTimeNs - nowNs);
        wallBaseNs = Math.max(wallBaseNs, journalTimeNs - wallClock.nanoTime());
        syncMarker.recordClockBases(
                Math.max(monotonicBaseNs, previousMonotonicBaseNs), Math.max(wallBaseNs, previousWallBaseNs));
    }

    void onFollowEpoch() {
        followMonotonicNs = monotonicClock.nanoTime();
        followWallClockNs = wallClock.nanoTime();
    }

    /**
     * A new epoch's journal time can omit an outage that the samples of an earlier epoch include. {@code journalTimeNs} must
     * be from a heartbeat that was sent after {@link #onFollowEpoch}, so that it gives an upper bound even in a backlog.
     */
    void limitEarlierSamples(long journalTimeNs) {
        monotonicBaseNs = Math.min(monotonicBaseNs, journalTimeNs - followMonotonicNs);
        previousMonotonicBaseNs = Math.min(previousMonotonicBaseNs, journalTimeNs - followMonotonicNs);
        wallBaseNs = Math.min(wallBaseNs, journalTimeNs - followWallClockNs);
        previousWallBaseNs = Math.min(previousWallBaseNs, journalTimeNs - followWallClockNs);
    }

    /** The heartbeats that follow a vote are no backlog of an earlier suspension, so an earlier forward step can be forgotten. */
    void onVote() {
        wallBaseNs = NONE;
        previousWallBaseNs = NONE;
    }

    /** A primary's own time has no delay, and replaces the earlier samples. */
    void sampleOwnTime(long journalTimeNs) {
        monotonicBaseNs = NONE;
        wallBaseNs = NONE;
        previousMonotonicBaseNs = NONE;
        previousWallBaseNs = NONE;
        samplePrimaryHeartbeat(journalTimeNs);
    }

    /**
     * Returns the local wall clock minus that of the last batch's primary, or 0 if it is insignificant. Without a record from
     * this boot it is 0 too, because only the wall clock spans a reboot.
     */
    long computeOffsetNs(long lastJournalTimeNs) {
        OptionalLong batchOffsetNs = syncMarker.findWallClockOffsetNs(lastJournalTimeNs);
        if (batchOffsetNs.isEmpty() || !syncMarker.hasClockBases()) {
            return 0;
        }
        long wallClockNs = wallClock.nanoTime();
        // Only the wall clock counts a suspension of the host, and only the monotonic clock survives a setback.
        long journalTimeNs = Math.max(
                monotonicClock.nanoTime() + syncMarker.getMonotonicBaseNs(), wallClockNs + syncMarker.getWallBaseNs());
        long offsetNs = wallClockNs - batchOffsetNs.getAsLong() - Math.max(journalTimeNs, lastJournalTimeNs);
        return Math.abs(offsetNs) >= MIN_OFFSET_NS ? offsetNs : 0;
    }
}
