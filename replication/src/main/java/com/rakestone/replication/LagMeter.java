package com.rakestone.replication;

/**
 * Measures how far the state machine is behind the group's committed entries, in time. It is the only definition of
 * lag: readiness, handovers and elections all use it. See journal/lag.md.
 *
 * <p>The lag is the lower of two upper bounds. The age of the last applied entry in journal time is too high after an
 * idle period. The local time since the state machine was last current is unknown after a restart.
 */
final class LagMeter {
    private final ReplicaCore core;
    private final Deadline nextSample;
    private boolean hasBeenCurrent;
    private long lastCurrentTimeNs;
    private long lagNs;

    LagMeter(ReplicaCore core) {
        this.core = core;
        nextSample = new Deadline(core.clock, core.options.heartbeatIntervalNs());
    }

    /** Samples once per heartbeat interval, because another thread writes the applied position. */
    void update() {
        if (nextSample.restartIfExpired()) {
            sampleLag();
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
}
