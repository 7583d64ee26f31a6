package com.rakestone.replication;

import java.util.concurrent.TimeUnit;

/**
 * Measures how far the state machine is behind the group's committed entries, in time. It is the only definition of
 * lag: readiness, handovers and elections all use it. See journal/lag.md.
 *
 * <p>The lag is the lower of two upper bounds. The age of the last applied entry in journal time is too high after an
 * idle period. The local time since the state machine was last current is unknown after a restart.
 */
final class LagMeter {
    private static final long MEAN_TIME_CONSTANT_NS = TimeUnit.SECONDS.toNanos(2);
    private static final long MIN_SIGNIFICANT_DIFFERENCE_NS = TimeUnit.MILLISECONDS.toNanos(2);

    private final ReplicaCore core;
    private final Deadline nextSample;
    private boolean hasBeenCurrent;
    private long lastCurrentTimeNs;
    private long lagNs;
    private long meanLagNs;
    private long meanUpdateTimeNs;

    LagMeter(ReplicaCore core) {
        this.core = core;
        nextSample = new Deadline(core.clock, core.options.heartbeatIntervalNs());
        meanUpdateTimeNs = core.clock.getCycleStartNs();
    }

    /** Returns whether the first mean lag is so far below the second that noise does not explain it. */
    static boolean isSignificantlyLower(long meanLagNs, long otherMeanLagNs) {
        return meanLagNs + meanLagNs / 2 + MIN_SIGNIFICANT_DIFFERENCE_NS < otherMeanLagNs;
    }

    /** Samples once per heartbeat interval, because another thread writes the applied position. */
    void update() {
        if (nextSample.restartIfExpired()) {
            sampleLag();
            updateMeanLag();
        }
    }

    void sampleLag() {
        long nowNs = core.clock.readMonotonicNs();
        boolean hasPrimary = core.roles.getCurrent().getPrimaryId() != Replica.NO_REPLICA;
        // Without a primary the commit index may be unknown, and a takeover commits the whole local journal.
        long requiredIndex = hasPrimary ? core.applier.getCommitIndex() : core.journal.getLastIndex();
        long journalTimeNs = core.journalEditor.computeJournalTimeNs(nowNs);
        for (Peer peer : core.peers) {
            requiredIndex = Math.max(requiredIndex, peer.heartbeat.commitIndex());
            journalTimeNs = Math.max(journalTimeNs, peer.heartbeat.journalTimeNs());
        }
        if (core.application.getAppliedIndex() < requiredIndex) {
            long entryAgeNs = Math.max(0, journalTimeNs - core.application.getAppliedJournalTimeNs());
            lagNs = hasBeenCurrent ? Math.min(entryAgeNs, nowNs - lastCurrentTimeNs) : entryAgeNs;
            return;
        }
        lagNs = 0;
        if (hasPrimary) {
            hasBeenCurrent = true;
            lastCurrentTimeNs = nowNs;
        }
    }

    long getLagNs() {
        return lagNs;
    }

    boolean isLagging() {
        return lagNs > core.options.maxLagNs();
    }

    /** Returns the exponential moving average of the lag, which ranks standbys that are not lagging. */
    long getMeanLagNs() {
        return meanLagNs;
    }

    /** A late sample counts as lag, so that a host that stalls also ranks lower while the group is idle. */
    private void updateMeanLag() {
        long elapsedNs = core.clock.getCycleStartNs() - meanUpdateTimeNs;
        meanUpdateTimeNs += elapsedNs;
        long sampleNs =
                Math.min(Math.max(lagNs, elapsedNs - core.options.heartbeatIntervalNs()), core.options.maxLagNs());
        double weight = Math.min(1, (double) elapsedNs / MEAN_TIME_CONSTANT_NS);
        meanLagNs += (long) (weight * (sampleNs - meanLagNs));
    }
}
