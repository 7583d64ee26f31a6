package com.rakestone.storage.journal;

import org.agrona.DirectBuffer;

/**
 * The replication thread's side of the write queue, and its index of the batches that are still in memory.
 *
 * <p>The ring is never rewound: a truncation is a record in it, and only drops slots of the index. The writer reports
 * nothing but the ring position that it has synced, and the synced index is derived here from the remaining slots, so
 * a write that was in flight during a truncation can never be counted for the entries that replace it.
 */
final class JournalTail {
    static final int BATCH_TAG = 0;

    /** A {@link SegmentHeader} with which the writer starts a segment: a truncation or a reset. */
    static final int RESTART_TAG = 1;

    private static final int RING_BYTES_PER_SLOT = 128;

    private final JournalRing ring;
    private final long[] lastIndexes;
    private final long[] ringPositions;
    private long firstSlot;
    private long firstUnsyncedSlot;
    private long endSlot;
    private long firstIndex;
    private long syncedIndex;
    private long restartEndPosition;

    JournalTail(JournalRing ring, long lastIndex) {
        this.ring = ring;
        lastIndexes = new long[ring.getBuffer().capacity() / RING_BYTES_PER_SLOT];
        ringPositions = new long[lastIndexes.length];
        resetTo(lastIndex);
    }

    /** Returns the lowest index in memory. Every lower one is on the disk. */
    long getFirstIndex() {
        return firstIndex;
    }

    long getSyncedIndex() {
        advanceSyncedIndex();
        return syncedIndex;
    }

    private void advanceSyncedIndex() {
        long syncedPosition = getSyncedRingPosition();
        while (firstUnsyncedSlot < endSlot && ringPositions[wrapSlot(firstUnsyncedSlot)] < syncedPosition) {
            syncedIndex = lastIndexes[wrapSlot(firstUnsyncedSlot++)];
        }
    }

    long getSyncedRingPosition() {
        return ring.getReleasedPosition();
    }

    boolean isSynced() {
        return getSyncedRingPosition() == ring.getPublishedPosition();
    }

    boolean isRestartPending() {
        return getSyncedRingPosition() < restartEndPosition;
    }

    boolean hasCapacity(int batchLength) {
        advanceSyncedIndex();
        return endSlot - firstUnsyncedSlot < lastIndexes.length && ring.hasCapacity(batchLength);
    }

    /** Queues a batch for which there is capacity. */
    void append(Batch batch) {
        long lastIndex = batch.getLastIndex();
        long position = ring.publish(BATCH_TAG, batch.getBuffer(), batch.getOffset(), batch.getLength());
        evictBatches();
        lastIndexes[wrapSlot(endSlot)] = lastIndex;
        ringPositions[wrapSlot(endSlot++)] = position;
    }

    /** Drops the synced batches that the ring has overwritten, and one more if every slot is used. */
    private void evictBatches() {
        long firstIntactPosition =
                ring.getPublishedPosition() - ring.getBuffer().capacity();
        advanceSyncedIndex();
        while (firstSlot < firstUnsyncedSlot
                && (ringPositions[wrapSlot(firstSlot)] < firstIntactPosition
                        || endSlot - firstSlot == lastIndexes.length)) {
            firstIndex = lastIndexes[wrapSlot(firstSlot++)] + 1;
        }
    }

    /** Queues the start of a segment, or returns false if the ring is full. */
    boolean offerRestart(SegmentHeader header) {
        DirectBuffer encoded = header.encode();
        if (!ring.hasCapacity(encoded.capacity())) {
            return false;
        }
        ring.publish(RESTART_TAG, encoded, 0, encoded.capacity());
        restartEndPosition = ring.getPublishedPosition();
        evictBatches();
        return true;
    }

    /** Returns false only if {@code index} is known to be inside a batch. */
    boolean isBatchBoundary(long index) {
        return index < firstIndex || lastIndexes[wrapSlot(findSlot(index, firstSlot))] == index;
    }

    void truncateAfter(long index) {
        endSlot = findSlot(index + 1, firstSlot);
        firstUnsyncedSlot = Math.min(firstUnsyncedSlot, endSlot);
        firstIndex = Math.min(firstIndex, index + 1);
        syncedIndex = Math.min(syncedIndex, index);
    }

    /** Drops every batch. The entries through {@code durableIndex} are in a snapshot or on the disk. */
    void resetTo(long durableIndex) {
        firstSlot = endSlot;
        firstUnsyncedSlot = endSlot;
        firstIndex = durableIndex + 1;
        syncedIndex = durableIndex;
    }

    /** Returns the first slot whose batch ends at or after {@code index}; at once if that is {@code expectedSlot}. */
    long findSlot(long index, long expectedSlot) {
        if (expectedSlot > firstSlot
                && expectedSlot < endSlot
                && lastIndexes[wrapSlot(expectedSlot - 1)] == index - 1) {
            return expectedSlot;
        }
        long low = firstSlot;
        long high = endSlot;
        while (low < high) {
            long middle = (low + high) >>> 1;
            if (lastIndexes[wrapSlot(middle)] < index) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    void wrapBatch(long slot, Batch batch) {
        batch.wrap(ring.getBuffer(), ring.getOffset(ringPositions[wrapSlot(slot)]));
    }

    private int wrapSlot(long slot) {
        return (int) slot & (lastIndexes.length - 1);
    }
}
