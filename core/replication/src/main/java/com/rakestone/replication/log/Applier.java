package com.rakestone.replication.log;

import com.rakestone.protocol.timing.Probe;
import com.rakestone.replication.Application;
import com.rakestone.storage.LogPosition;
import com.rakestone.storage.journal.Batch;
import com.rakestone.storage.journal.CursorStatus;
import com.rakestone.storage.journal.Journal;
import com.rakestone.storage.journal.JournalCursor;

/** Holds the commit index, and delivers the batches up to it to the application in order. */
public final class Applier {
    /** Bounds a duty cycle during a replay, so that heartbeats and acknowledgements stay timely. */
    private static final int MAX_BATCHES_PER_CYCLE = 256;

    private final Application application;
    private final JournalCursor cursor;
    private boolean isCursorPositioned;
    private long commitIndex;
    private long appliedIndex;
    private long appliedEpoch;

    Applier(Journal journal, Application application, long restoredIndex) {
        this.application = application;
        cursor = journal.openCursor();
        long restoredEpoch = journal.getEpochAt(restoredIndex);
        if (restoredEpoch == Journal.UNKNOWN) {
            throw new IllegalArgumentException("The journal (entries %d to %d) does not continue restoredIndex %d"
                    .formatted(journal.getFirstIndex(), journal.getLastIndex(), restoredIndex));
        }
        restartAfter(new LogPosition(restoredEpoch, restoredIndex));
    }

    public long getCommitIndex() {
        return commitIndex;
    }

    public long getAppliedIndex() {
        return appliedIndex;
    }

    public long getAppliedEpoch() {
        return appliedEpoch;
    }

    /** The local journal must hold the committed entries up to {@code index}. */
    public void advanceCommitIndex(long index) {
        commitIndex = Math.max(commitIndex, index);
        Probe.COMMITTED.recordIndex(commitIndex);
    }

    /** Suspends delivery above {@code index} until a repair has copied those entries again. */
    void limitCommitIndex(long index) {
        commitIndex = Math.min(commitIndex, index);
        isCursorPositioned = false;
    }

    void restartAfter(LogPosition position) {
        commitIndex = position.index();
        appliedIndex = position.index();
        appliedEpoch = position.epoch();
        isCursorPositioned = false;
    }

    /** Returns the number of batches that the application accepted. */
    public int deliverCommittedBatches() {
        int batchCount = 0;
        while (appliedIndex < commitIndex && batchCount < MAX_BATCHES_PER_CYCLE && deliverNextBatch()) {

            batchCount++;
        }
        return batchCount;
    }

    private boolean deliverNextBatch() {
        if (!isCursorPositioned) {
            cursor.seek(appliedIndex + 1);
            isCursorPositioned = true;
        }
        CursorStatus status = cursor.poll();
        if (status == CursorStatus.PRUNED) {
            throw new IllegalStateException("The entry after appliedIndex " + appliedIndex + " was pruned");
        }
        if (status != CursorStatus.READY) {
            return false;
        }
        Batch batch = cursor.getBatch();
        if (batch.getLastIndex() > commitIndex || !application.onCommittedBatch(batch)) {
            return false;
        }
        appliedIndex = batch.getLastIndex();
        appliedEpoch = batch.getEpoch();
        cursor.advance();
        return true;
    }
}
