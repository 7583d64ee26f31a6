package com.rakestone.gateway.state;

import com.rakestone.engine.EntryPrefetcher;
import com.rakestone.gateway.pipeline.CommitQueue;
import com.rakestone.storage.journal.Batch;
import com.rakestone.transport.FrameHandler;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Consecutive committed batches, which are prefetched together. A batch has only a few entries at the peak rate, which
 * is too few for their cache misses to overlap. See journal/order-path-latency.md.
 */
final class BatchWindow implements FrameHandler {
    /** About 100 entries. A window always takes its first batch, however long. */
    private static final int TARGET_LENGTH = 4096;

    private final MutableDirectBuffer batches;

    private final Batch batch = new Batch();
    private int batchesLength;
    private int entriesLength;
    private int nextBatchOffset;

    BatchWindow(int maxBatchLength) {
        batches = new UnsafeBuffer(new byte[Math.max(TARGET_LENGTH, maxBatchLength)]);
    }

    /** Replaces the window with the next batches of {@code queue}. Returns false if there are none. */
    boolean fillFrom(CommitQueue queue) {
        batchesLength = 0;
        entriesLength = 0;
        nextBatchOffset = 0;
        queue.pollBatches(this);
        return batchesLength > 0;
    }

    @Override
    public boolean onFrame(int type, DirectBuffer buffer, int offset, int length) {
        if (batchesLength > 0 && batchesLength + length > TARGET_LENGTH) {
            return false;
        }
        batches.putBytes(batchesLength, buffer, offset, length);
        batchesLength += length;

        entriesLength += length - Batch.HEADER_LENGTH;
        return true;
    }

    int getEntriesLength() {
        return entriesLength;
    }

    /** Does nothing for a long batch, which {@link ReplicatedState} prefetches in slices. */
    void prefetchEntries(EntryPrefetcher prefetcher) {
        if (entriesLength > EarlyPrefetch.MAX_PENDING_LENGTH) {
            return;
        }
        byte[] bytes = batches.byteArray();
        int offset = 0;
        while (offset < batchesLength) {
            int length = batch.wrap(batches, offset).getLength();
            prefetcher.addEntries(bytes, offset + Batch.HEADER_LENGTH, length - Batch.HEADER_LENGTH);
            offset += length;
        }
        prefetcher.loadRows();
    }

    boolean hasNextBatch() {
        return nextBatchOffset < batchesLength;
    }

    Batch takeNextBatch() {
        nextBatchOffset += batch.wrap(batches, nextBatchOffset).getLength();
        return batch;
    }
}
