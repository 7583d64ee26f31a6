package com.rakestone.replication.log;

import com.rakestone.replication.peer.TimeoutClock;
import com.rakestone.storage.LogPosition;
import com.rakestone.storage.journal.Batch;
import com.rakestone.storage.journal.Journal;
import com.rakestone.storage.metadata.SyncMarker;
import com.rakestone.storage.snapshot.Snapshot;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes every change to the local journal, and keeps journal time, the applier and outbound streams consistent. */
public final class JournalEditor {
    private static final Logger LOG = LoggerFactory.getLogger(JournalEditor.class);

    /** Ends the rate windows. A longer outage would also expire timeouts that no peer had a chance to meet. */
    private static final long MAX_COUNTED_OUTAGE_NS = TimeUnit.MILLISECONDS.toNanos(1100);

    private final int replicaId;
    private final Journal journal;
    private final DurableState durableState;
    private final Applier applier;
    private final Runnable removalListener;
    private final SyncMarker syncMarker;
    private final TimeoutClock clock;
    private boolean hasReceiveTime;

    /** Without {@link #hasReceiveTime}, a time by which the last entry existed. */
    private long receiveTimeNs;

    /** The primary's journal time minus the local monotonic time, by its last heartbeat. */
    private long primaryTimeBaseNs;

    private boolean hasPrimaryTime;

    JournalEditor(
            int replicaId,
            Journal journal,
            DurableState durableState,
            Applier applier,
            SyncMarker syncMarker,
            TimeoutClock clock,
            Runnable removalListener) {
        this.syncMarker = syncMarker;
        this.clock = clock;
        receiveTimeNs =
                syncMarker.findAppendTimeNs(journal.getLastJournalTimeNs()).orElseGet(clock::readMonotonicNs);
        this.replicaId = replicaId;
        this.journal = journal;
        this.durableState = durableState;
        this.applier = applier;
        this.removalListener = removalListener;
    }

    /**
     * Returns the last entry's time plus the time since it was received. After a restart, a primary's heartbeat has that.
     * Without one, the outage counts as far as this host's monotonic clock proves it, and as at least 1 ns, so that journal
     * time still separates the entries before it from those after it.
     */
    public long computeJournalTimeNs(long monotonicNs) {
        if (!hasReceiveTime && hasPrimaryTime) {
            return Math.max(journal.getLastJournalTimeNs() + 1, primaryTimeBaseNs + monotonicNs);
        }
        long elapsedNs = monotonicNs - receiveTimeNs;
        return journal.getLastJournalTimeNs()
                + (hasReceiveTime ? elapsedNs : Math.max(1, Math.min(elapsedNs, MAX_COUNTED_OUTAGE_NS)));
    }

    /** Records the journal time in a heartbeat of this replica's primary. Its delay only makes the result earlier. */
    public void recordPrimaryTime(long journalTimeNs, long monotonicNs) {
        hasPrimaryTime = true;
        primaryTimeBaseNs = journalTimeNs - monotonicNs;
    }

    public SyncMarker getSyncMarker() {
        return syncMarker;
    }

    /** Returns false if the journal's buffer is full. */
    public boolean append(Batch batch, long monotonicNs) {
        if (!journal.append(batch)) {
            return false;
        }
        hasReceiveTime = true;
        receiveTimeNs = monotonicNs;
        syncMarker.recordAppend(batch.getJournalTimeNs(), batch.getWallClockTimeNs(), monotonicNs);
        durableState.promiseEpoch(batch.getEpoch());
        return true;
    }

    /** Removes the entries after {@code matchIndex}, which differ from a source's. Returns false to be retried. */
    boolean truncateDivergentEntries(long matchIndex) {
        requireCommittedEntriesMatch(matchIndex);
        return truncateAfter(matchIndex);
    }

    /** Removes a damaged entry and its successors, so that recovery copies them again. */
    public void truncateDamagedEntries(long lastIntactIndex) {
        if (truncateAfter(lastIntactIndex)) {
            applier.limitCommitIndex(lastIntactIndex);
        }
    }

    void requireCommittedEntriesMatch(long matchIndex) {
        if (matchIndex < applier.getCommitIndex()) {
            throw new IllegalStateException("The journal of replica " + replicaId
                    + " differs from the group's at or below commitIndex " + applier.getCommitIndex()
                    + ". After a force-join, keep its data directory for reconciliation and start on an empty one.");
        }
    }

    /** Makes the journal continue {@code snapshot}. Returns false to be retried. */
    boolean continueFromSnapshot(Snapshot snapshot) {
        LogPosition position = snapshot.position();
        if (journal.getEpochAt(position.index()) == position.epoch()) {
            // The later entries may have been acknowledged.
            return true;
        }
        if (!journal.reset(position, snapshot.journalTimeNs(), applier.getCommitIndex())) {
            return false;
        }
        durableState.promiseEpoch(position.epoch());
        onEntriesRemoved();
        return true;
    }

    private boolean truncateAfter(long index) {
        long lastIndex = journal.getLastIndex();
        if (!journal.truncateAfter(index)) {
            return false;
        }
        LOG.info("Replica {} truncated entries {} to {}", replicaId, index + 1, lastIndex);
        onEntriesRemoved();
        return true;
    }

    private void onEntriesRemoved() {
        hasReceiveTime = false;
        hasPrimaryTime = false;
        receiveTimeNs = clock.readMonotonicNs();
        durableState.poll();
        removalListener.run();
    }
}
