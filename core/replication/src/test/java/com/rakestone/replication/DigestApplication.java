package com.rakestone.replication;

import com.rakestone.protocol.Frame;
import com.rakestone.storage.LogPosition;
import com.rakestone.storage.journal.Batch;
import com.rakestone.storage.snapshot.Snapshot;
import com.rakestone.storage.snapshot.SnapshotStore;
import com.rakestone.storage.snapshot.SnapshotWriter;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A state machine whose state is a running digest of its entries. An entry's body starts with a unique value. */
final class DigestApplication implements Application {
    /** Several chunks of a transfer, and within the snapshot buffer of {@link StorageOptions#small}. */
    private static final int STATE_LENGTH = 4000;

    boolean isBackPressured;
    LogPosition appliedPosition = LogPosition.NONE;
    long digest;

    /** Added to the reported digest and kept in snapshots. A value other than 0 simulates a diverged state. */
    long digestError;

    int installCount;
    String stepDownReason;
    private final TestGroup group;
    private final int replicaId;
    private final SnapshotStore snapshots;
    private long journalTimeNs;
    private long reportedIndex;
    private boolean isStalled;
    private long stalledIndex;
    private long stalledJournalTimeNs;

    DigestApplication(TestGroup group, int replicaId, SnapshotStore snapshots) {
        this.group = group;
        this.replicaId = replicaId;
        this.snapshots = snapshots;
        loadSnapshot(snapshots.getLatest());
    }

    @Override
    public boolean onCommittedBatch(Batch batch) {
        if (isBackPressured) {
            return false;
        }
        if (batch.getFirstIndex() != appliedPosition.index() + 1) {
            throw new AssertionError("firstIndex " + batch.getFirstIndex() + " follows " + appliedPosition);
        }
        appliedPosition = new LogPosition(batch.getEpoch(), batch.getLastIndex());
        journalTimeNs = batch.getJournalTimeNs();
        group.requireSyncedByQuorum(appliedPosition);
        DirectBuffer buffer = batch.getBuffer();
        int offset = batch.getEntriesOffset();
        for (long index = batch.getFirstIndex(); index <= batch.getLastIndex(); index++) {
            boolean isEpochStart = Frame.getType(buffer, offset) == Replica.EPOCH_STARTED_TYPE;
            long value = isEpochStart ? 0 : buffer.getLong(offset + Frame.HEADER_LENGTH);
            digest = 31 * digest + value;
            group.history.recordEntry(
                    index, new CommitHistory.CommittedEntry(batch.getEpoch(), journalTimeNs, value, digest));
            offset += Frame.getFrameLength(buffer, offset);
        }
        return true;
    }

    @Override
    public long getAppliedIndex() {
        return isStalled ? stalledIndex : appliedPosition.index();
    }

    @Override
    public long getAppliedJournalTimeNs() {
        return isStalled ? stalledJournalTimeNs : journalTimeNs;
    }

    /** A stalled application accepts batches but reports no progress, like an engine stage with a long input queue. */
    void setStalled(boolean value) {
        isStalled = value;
        stalledIndex = appliedPosition.index();
        stalledJournalTimeNs = journalTimeNs;
    }

    /** Reports one more entry as applied. */
    void advanceStalledPosition() {
        if (stalledIndex < appliedPosition.index()) {
            stalledJournalTimeNs = group.history.getEntry(++stalledIndex).journalTimeNs();
        }
    }

    @Override
    public void onBecamePrimary(Takeover takeover) {
        group.history.recordTakeover(replicaId, takeover);
    }

    @Override
    public void onStoppedBeingPrimary(long epoch, String reason) {
        stepDownReason = reason;
    }

    @Override
    public void onSnapshotInstalled(Snapshot snapshot) {
        installCount++;
        reportedIndex = 0;
        loadSnapshot(snapshot);
    }

    void reportDigest(Replica replica) {
        if (reportedIndex != appliedPosition.index()) {
            reportedIndex = appliedPosition.index();
            replica.reportStateDigest(reportedIndex, digest + digestError);
        }
    }

    void beginSnapshot() {
        if (appliedPosition.index() > snapshots.getLatestIndex()) {
            SnapshotWriter writer = snapshots.beginSnapshot(appliedPosition, journalTimeNs);
            if (writer != null) {
                writer.offer(
                        new UnsafeBuffer(ByteBuffer.allocate(STATE_LENGTH)
                                .putLong(digest)
                                .putLong(digestError)),
                        0,
                        STATE_LENGTH);
                writer.finish(List.of());
            }
        }
    }

    private void loadSnapshot(Snapshot snapshot) {
        snapshots.attachDerivedDisk(snapshot);
        if (snapshot != null) {
            appliedPosition = snapshot.position();
            journalTimeNs = snapshot.journalTimeNs();
            try (InputStream state = snapshots.openState(snapshot)) {
                ByteBuffer values = ByteBuffer.wrap(state.readAllBytes());
                digest = values.getLong();
                digestError = values.getLong();
            } catch (IOException cause) {
                throw new UncheckedIOException(cause);
            }
        }
    }
}
