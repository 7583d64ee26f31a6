package com.rakestone.storage.journal;

import com.rakestone.protocol.timing.Probe;
import com.rakestone.storage.LogPosition;
import org.jspecify.annotations.Nullable;

/** The replication thread's view of the journal. No method blocks, and appending and reading allocate nothing. */
public final class Journal {
    /** The answer about an index or epoch outside the retained range. */
    public static final long UNKNOWN = -1;

    private static final long NOT_WRITING = -1;

    private final JournalContext context;
    private final JournalTail tail;
    private final EpochTable epochs;
    private final Prefetcher prefetcher;
    private long lastIndex;
    private long lastJournalTimeNs;
    private long observedRingPosition = NOT_WRITING;
    private long observedTimeNs;
    private @Nullable JournalDamage damage;

    Journal(JournalContext context, JournalRing ring, JournalScan scan, Prefetcher prefetcher) {
        this.context = context;
        this.prefetcher = prefetcher;
        epochs = scan.buildEpochTable();
        lastIndex = scan.getEnd().lastIndex();
        lastJournalTimeNs = scan.getEnd().journalTimeNs();
        tail = new JournalTail(ring, lastIndex);
    }

    public boolean hasCapacity(int batchLength) {
        return tail.hasCapacity(batchLength);
    }

    /** Copies the next batch into the write queue, or returns false if the queue is full. */
    public boolean append(Batch batch) {
        requireAppendable(batch);
        if (!hasCapacity(batch.getLength())) {
            return false;
        }
        Probe.APPENDED.recordIndex(batch.getLastIndex());
        tail.append(batch);
        context.wakeups().journalWriter().run();
        epochs.recordBatch(batch.getEpoch(), batch.getFirstIndex());
        lastIndex = batch.getLastIndex();
        lastJournalTimeNs = batch.getJournalTimeNs();
        return true;
    }

    private void requireAppendable(Batch batch) {
        if (batch.getFirstIndex() != lastIndex + 1 || batch.getEpoch() < getLastEpoch()) {
            throw new IllegalArgumentException("Batch with epoch %d and firstIndex %d does not follow %s"
                    .formatted(batch.getEpoch(), batch.getFirstIndex(), getLastPosition()));
        }
        if (batch.getLength() > getMaxBatchLength()) {
            throw new IllegalArgumentException(
                    "Batch length %d exceeds maxBatchLength %d".formatted(batch.getLength(), getMaxBatchLength()));
        }
    }

    /**
     * Removes the entries after {@code index}, a batch boundary. The synced index drops at once, and the truncation is
     * durable before any later append is. Returns false, changing nothing, if the write queue is full.
     */
    public boolean truncateAfter(long index) {
        if (index == lastIndex) {
            return true;
        }
        long epoch = getEpochAt(index);
        if (epoch == UNKNOWN || !tail.isBatchBoundary(index)) {
            throw new IllegalArgumentException("Truncation index %d is not a batch boundary from %d to %d"
                    .formatted(index, getFirstIndex() - 1, lastIndex));
        }
        if (!restartAt(new LogPosition(epoch, index), getJournalTimeBoundNs(index), index)) {
            return false;
        }
        tail.truncateAfter(index);
        epochs.truncateAfter(index);
        if (damage != null && index <= damage.lastIntactIndex()) {
            damage = null;
        }
        return true;
    }

    private long getJournalTimeBoundNs(long index) {
        if (index < tail.getFirstIndex()) {
            return lastJournalTimeNs;
        }
        Batch batch = new Batch();
        tail.wrapBatch(tail.findSlot(index, 0), batch);
        return batch.getJournalTimeNs();
    }

    /**
     * Empties the journal, so that it continues from the {@code position} of an installed snapshot. The removed entries
     * through {@code commitIndex} are still archived. Returns false, changing nothing, if the write queue is full.
     */
    public boolean reset(LogPosition position, long journalTimeNs, long commitIndex) {
        if (!restartAt(position, journalTimeNs, Math.min(commitIndex, Math.min(lastIndex, position.index())))) {
            return false;
        }
        tail.resetTo(position.index());
        epochs.resetTo(position);
        context.segments().setPrunedIndex(0);
        damage = null;
        return true;
    }

    /** Makes the writer continue in a new segment, after {@code position}. */
    boolean restartAt(LogPosition position, long journalTimeNs, long keptIndex) {
        if (!tail.offerRestart(SegmentHeader.create(context.identity(), position, journalTimeNs, keptIndex))) {
            return false;
        }
        context.segments().setStableIndex(0);
        context.wakeups().journalWriter().run();
        prefetcher.cancelRequests();
        lastIndex = position.index();
        lastJournalTimeNs = journalTimeNs;
        return true;
    }

    /** Returns a new cursor. Cursors last as long as the journal, so each consumer creates one and reuses it. */
    public JournalCursor openCursor() {
        return new JournalCursor(this, tail, prefetcher.openChannel(false));
    }

    /** As {@link #openCursor}, for a consumer that must not cause low disk space: its entries are pruned well before that. */
    public JournalCursor openOptionalCursor() {
        return new JournalCursor(this, tail, prefetcher.openChannel(true));
    }

    /** Returns null if archives are discarded. */
    public @Nullable ArchiveProgress getArchiveProgress() {
        return context.options().areArchivesDiscarded() ? null : context.segments().archiveProgress;
    }

    public int getMaxBatchLength() {
        return context.options().getMaxBatchLength();
    }

    /** Returns the lowest index that is not pruned; {@code getLastIndex() + 1} if the journal holds no entry. */
    public long getFirstIndex() {
        return Math.max(epochs.getBaseIndex(), context.segments().getPrunedIndex()) + 1;
    }

    public long getLastIndex() {
        return lastIndex;
    }

    public long getLastEpoch() {
        return epochs.getLastEpoch();
    }

    public LogPosition getLastPosition() {
        return new LogPosition(getLastEpoch(), lastIndex);
    }

    /** Returns the last batch's journal time, or a later one after a truncation below the in-memory tail. */
    public long getLastJournalTimeNs() {
        return lastJournalTimeNs;
    }

    /** Returns the epoch at an index from {@code getFirstIndex() - 1} to the last, or {@link #UNKNOWN}. */
    public long getEpochAt(long index) {
        return index < getFirstIndex() - 1 || index > lastIndex ? UNKNOWN : epochs.getEpochAt(index);
    }

    /** Returns the highest index whose epoch is at most {@code epoch}, or {@link #UNKNOWN} if it is not retained. */
    public long getLastIndexOfEpoch(long epoch) {
        long index = epochs.getLastIndexOfEpoch(epoch, lastIndex);
        return index < getFirstIndex() - 1 ? UNKNOWN : index;
    }

    /** Returns the index through which the current entries survive a power loss. */
    public long getSyncedIndex() {
        long syncedIndex = tail.getSyncedIndex();
        if (!tail.isRestartPending()) {
            context.segments().setStableIndex(syncedIndex);
        }
        return syncedIndex;
    }

    /** Returns whether every append, truncation and reset is durable. */
    public boolean isSynced() {
        return tail.isSynced();
    }

    /** Returns how long the writer has had work without completing a write. Call it in every duty cycle. */
    public long getWriteOutstandingNs(long nowNs) {
        long ringPosition = isSynced() ? NOT_WRITING : tail.getSyncedRingPosition();
        if (ringPosition == NOT_WRITING || ringPosition != observedRingPosition) {
            observedRingPosition = ringPosition;
            observedTimeNs = nowNs;
        }
        return nowNs - observedTimeNs;
    }

    /** Returns the earliest damage that a cursor has found and no truncation, reset or later snapshot has removed. */
    public @Nullable JournalDamage getDamage() {
        if (damage != null && damage.lastIntactIndex() < context.snapshots().getLatestIndex()) {
            // Its segment may be pruned now. A cursor reports the damage again if it extends above the snapshot.
            damage = null;
        }
        return damage;
    }

    /** Records that {@code index} is unreadable, unless a snapshot makes it unnecessary. */
    CursorStatus reportDamage(long index, JournalDamage found) {
        long snapshotIndex = context.snapshots().getLatestIndex();
        if (index <= snapshotIndex) {
            return CursorStatus.PRUNED;
        }
        long lastIntactIndex = Math.max(found.lastIntactIndex(), snapshotIndex);
        if (damage == null || lastIntactIndex < damage.lastIntactIndex()) {
            damage = new JournalDamage(lastIntactIndex, found.description());
        }
        return CursorStatus.DAMAGED;
    }
}
