package com.rakestone.replication.log;

import com.rakestone.replication.Application;
import com.rakestone.replication.ReplicaOptions;
import com.rakestone.replication.peer.Deadline;
import com.rakestone.replication.peer.Peer;
import com.rakestone.replication.peer.Peers;
import com.rakestone.replication.peer.TimeoutClock;
import java.util.concurrent.TimeUnit;

/**
 * Measures how far the state machine is behind the group's committed entries, in time. It is the only definition of
 * lag: readiness, handovers and elections all use it. See journal/lag.md.
 *
 * <p>The lag is the lower of two upper bounds. The age of the last applied entry in journal time is too high after an
 * idle period. The local time since the state machine was last current is unknown after a restart.
 */
public final class LagMeter {
    private static final long MEAN_TIME_CONSTANT_NS = TimeUnit.SECONDS.toNanos(2);
    private static final long MIN_SIGNIFICANT_DIFFERENCE_NS = TimeUnit.MILLISECONDS.toNanos(2);

    private final ReplicaOptions options;
    private final TimeoutClock clock;
    private final Peers peers;
    private final LocalRole localRole;
    private final Application application;
    private final ReplicatedLog log;
    private final Deadline nextSample;
    private boolean hasBeenCurrent;
    private long lastCurrentTimeNs;
    private long lagNs;
    private long meanLagNs;
    private long meanUpdateTimeNs;

    LagMeter(
            ReplicaOptions options,
            TimeoutClock clock,
            Peers peers,
            LocalRole localRole,
            Application application,
            ReplicatedLog log) {
        this.options = options;
        this.clock = clock;
        this.peers = peers;
        this.localRole = localRole;
        this.application = application;
        this.log = log;
        nextSample = new Deadline(clock, options.heartbeatIntervalNs());
        meanUpdateTimeNs = clock.getCycleStartNs();
    }

    /** Returns whether the first mean lag is so far below the second that noise does not explain it. */
    public static boolean isSignificantlyLower(long meanLagNs, long otherMeanLagNs) {
        return meanLagNs + meanLagNs / 2 + MIN_SIGNIFICANT_DIFFERENCE_NS < otherMeanLagNs;
    }

    /** Samples once per heartbeat interval, because another thread writes the applied position. */
    public void update() {
        if (nextSample.restartIfExpired()) {
            sampleLag();
            updateMeanLag();
        }
    }

    public void sampleLag() {
        long nowNs = clock.readMonotonicNs();
        boolean hasPrimary = localRole.hasPrimary();
        // Without a primary the commit index may be unknown, and a takeover commits the whole local journal.
        long requiredIndex = hasPrimary ? log.applier.getCommitIndex() : log.journal.getLastIndex();
        long journalTimeNs = log.journalEditor.computeJournalTimeNs(nowNs);
        for (Peer peer : peers.getVoters()) {
            requiredIndex = Math.max(requiredIndex, peer.heartbeat.commitIndex());
            journalTimeNs = Math.max(journalTimeNs, peer.heartbeat.journalTimeNs());
        }
        if (application.getAppliedIndex() < requiredIndex) {
            long entryAgeNs = Math.max(0, journalTimeNs - application.getAppliedJournalTimeNs());
            lagNs = hasBeenCurrent ? Math.min(entryAgeNs, nowNs - lastCurrentTimeNs) : entryAgeNs;
            return;
        }
        lagNs = 0;
        if (hasPrimary) {
            hasBeenCurrent = true;
            lastCurrentTimeNs = nowNs;
        }
    }

    public long getLagNs() {
        return lagNs;
    }

    public boolean isLagging() {
        return lagNs > options.maxLagNs();
    }

    /** Returns the exponential moving average of the lag, which ranks standbys that are not lagging. */
    public long getMeanLagNs() {
        return meanLagNs;
    }

    /** A late sample counts as lag, so that a host that stalls also ranks lower while the group is idle. */
    private void updateMeanLag() {
        long elapsedNs = clock.getCycleStartNs() - meanUpdateTimeNs;
        meanUpdateTimeNs += elapsedNs;
        long sampleNs = Math.min(Math.max(lagNs, elapsedNs - options.heartbeatIntervalNs()), options.maxLagNs());
        double weight = Math.min(1, (double) elapsedNs / MEAN_TIME_CONSTANT_NS);
        meanLagNs += (long) (weight * (sampleNs - meanLagNs));
    }
}
