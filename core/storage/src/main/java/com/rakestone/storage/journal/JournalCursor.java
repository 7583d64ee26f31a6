package com.rakestone.storage.journal;

/**
 * Reads batches in order without blocking: from the in-memory tail, unsynced batches included, or else through the
 * prefetcher. Owned by the replication thread. Segments from its index on are not pruned unless disk space is low.
 */
public final class JournalCursor {
    private final Journal journal;
    private final JournalTail tail;
    private final PrefetchChannel channel;
    private final Batch batch = new Batch();
    private long nextIndex = Long.MAX_VALUE;
    private long batchLastIndex;
    private long slot;

    JournalCursor(Journal journal, JournalTail tail, PrefetchChannel channel) {
        this.journal = journal;
        this.tail = tail;
        this.channel = channel;
    }

    /** Moves to the batch that contains {@code index}, which need not exist yet. */
    public void seek(long index) {
        if (index != nextIndex) {
            channel.cancelRequest();
            moveTo(index);
        }
    }

    /** Stops reading and pinning segments until the next {@link #seek}. */
    public void release() {
        seek(Long.MAX_VALUE);
    }

    /** Looks for the batch at the cursor's index, without moving. */
    public CursorStatus poll() {
        if (nextIndex > journal.getLastIndex()) {
            return CursorStatus.END;
        }
        if (nextIndex < journal.getFirstIndex()) {
            return CursorStatus.PRUNED;
        }
        if (nextIndex >= tail.getFirstIndex()) {
            channel.cancelRequest();
            slot = tail.findSlot(nextIndex, slot);
            tail.wrapBatch(slot, batch);
        } else {
            // Read first: the batches before the damage are then certain to be visible.
            JournalDamage damage = channel.getDamage();
            // The limit overlaps the tail, whose start may advance during every read.
            if (!channel.pollBatch(nextIndex, tail.getSyncedIndex(), batch)) {
                return damage == null ? CursorStatus.LOADING : journal.reportDamage(nextIndex, damage);
            }
        }
        batchLastIndex = batch.getLastIndex();
        return CursorStatus.READY;
    }

    /** Returns the batch that {@link #poll()} found. It is valid until the journal changes or the cursor polls. */
    public Batch getBatch() {
        return batch;
    }

    /** Moves past the batch that {@link #poll()} found. */
    public void advance() {
        if (batchLastIndex < nextIndex) {
            throw new IllegalStateException("No batch is ready at index " + nextIndex);
        }
        slot++;
        moveTo(batchLastIndex + 1);
    }

    private void moveTo(long index) {
        nextIndex = index;
        batchLastIndex = index - 1;
        channel.setPinnedIndex(index);
    }
}
