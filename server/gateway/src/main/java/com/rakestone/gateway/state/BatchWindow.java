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

    /** Behind a backlog, the visits of the sessions that follow each window are shared by more entries. */
    private static final int BACKLOG_TARGET_LENGTH = 4 * TARGET_LENGTH;

    private final MutableDirectBuffer batches;

    private final Batch batch = new Batch();
    private int targetLength;
    private int batchesLength;
    private int entriesLength;
    private int nextBatchOffset;

    BatchWindow(int maxBatchLength) {
        batches = new UnsafeBuffer(new byte[Math.max(BACKLOG_TARGET_LENGTH, maxBatchLength)]);
    }

    /** Replaces the window with the next batches of {@code queue}. Returns false if there are none. */
    boolean fillFrom(CommitQueue queue, boolean hasBacklog) {
        targetLength = hasBacklog ? BACKLOG_TARGET_LENGTH : TARGET_LENGTH;
        batchesLength = 0;
        entriesLength = 0;
        nextBatchOffset = 0;
        queue.pollBatches(this);
        return batchesLength > 0;
    }

    @Override
    public boolean onFrame(int type, DirectBuffer buffer, int offset, int length) {
        if (batchesLength > 0 && batchesLength + length > targetLength) {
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
