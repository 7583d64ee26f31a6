package com.rakestone.storage.journal;

import com.rakestone.storage.StorageOptions;
import com.rakestone.storage.disk.Disk;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.agrona.BitUtil;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.MessageHandler;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.concurrent.ringbuffer.OneToOneRingBuffer;
import org.agrona.concurrent.ringbuffer.RingBuffer;
import org.agrona.concurrent.ringbuffer.RingBufferDescriptor;

/**
 * Compresses each segment's batches from memory while the segment is written, so that archiving reads nothing from the
 * journal's disk. The file keeps a temporary name until its entries are known to be committed. A segment that was
 * truncated, or of which this missed a batch, is left to {@link SegmentArchiver}. See journal/retention.md.
 */
final class StreamingArchiver implements Agent, AutoCloseable {
    private static final String TEMPORARY_PREFIX = "pending-archive-";
    private static final int BATCH_TYPE = 1;
    private static final int MAX_BATCHES_PER_CYCLE = 1024;

    /** In units of the longest batch. At the peak rate, the default holds a third of a second. */
    private static final int QUEUE_CAPACITY_BATCHES = 16;

    private record PendingArchive(long firstIndex, long lastIndex) {}

    private final Disk disk;
    private final boolean isEnabled;
    private final RingBuffer queue;
    private final ArchiveWriter writer;
    private final Batch batch = new Batch();
    private final MessageHandler batchHandler = this::onBatch;
    private final Map<Long, PendingArchive> archivesBySegment = new HashMap<>();
    private long segmentNumber;
    private long firstIndex;
    private long lastIndex;

    StreamingArchiver(Disk archiveDisk, StorageOptions options) {
        disk = archiveDisk;
        isEnabled = !options.areArchivesDiscarded();
        int capacity = BitUtil.findNextPositivePowerOfTwo(QUEUE_CAPACITY_BATCHES * options.getMaxBatchLength());
        queue = new OneToOneRingBuffer(
                new UnsafeBuffer(ByteBuffer.allocateDirect(capacity + RingBufferDescriptor.TRAILER_LENGTH)));
        writer = new ArchiveWriter(disk);
        disk.list(TEMPORARY_PREFIX).forEach(disk::delete);
    }

    /** Writer thread: queues a copy of a batch of segment {@code number}, unless the queue is full. */
    void offerBatch(long number, Batch source) {
        int offset = isEnabled ? queue.tryClaim(BATCH_TYPE, Long.BYTES + source.getLength()) : 0;
        if (offset > 0) {
            queue.buffer().putLong(offset, number);
            queue.buffer().putBytes(offset + Long.BYTES, source.getBuffer(), source.getOffset(), source.getLength());
            queue.commit(offset);
        }
    }

    @Override
    public int doWork() {
        if (queue.read(batchHandler, MAX_BATCHES_PER_CYCLE) == MAX_BATCHES_PER_CYCLE) {
            return 1;
        }
        // A short write delays the journal's next one least. Under load, writes grow to a whole chunk.
        writer.writeCompressedBlocks();
        // Only a backlog counts as work, so that the thread does not run a duty cycle for each journal write.
        return 0;
    }

    /** Makes the segment's file its durable archive if it holds exactly these entries. */
    boolean tryPublishArchive(long number, long firstArchiveIndex, long lastArchiveIndex) {
        endSegment(number);
        boolean isComplete = archivesBySegment.remove(number, new PendingArchive(firstArchiveIndex, lastArchiveIndex));
        if (isComplete) {
            writer.publishFile(TEMPORARY_PREFIX + number, firstArchiveIndex, lastArchiveIndex);
        }
        return isComplete;
    }

    /** Deletes the segment's file if it was not published. */
    void discardArchive(long number) {
        endSegment(number);
        archivesBySegment.remove(number);
        disk.delete(TEMPORARY_PREFIX + number);
    }

    private void endSegment(long number) {
        if (segmentNumber <= number) {
            // Batches of this segment that are still queued will be skipped.
            closeSegment();
            segmentNumber = number;
        }
    }

    private void onBatch(int type, MutableDirectBuffer buffer, int offset, int length) {
        long number = buffer.getLong(offset);
        batch.wrap(buffer, offset + Long.BYTES);
        if (number > segmentNumber) {
            closeSegment();
            segmentNumber = number;
            firstIndex = batch.getFirstIndex();
            lastIndex = firstIndex - 1;
            writer.openFile(TEMPORARY_PREFIX + number);
        }
        if (writer.isOpen() && batch.getFirstIndex() == lastIndex + 1) {
            writer.append(batch);
            lastIndex = batch.getLastIndex();
        }
    }

    private void closeSegment() {
        if (writer.isOpen()) {
            writer.finishFile();
            archivesBySegment.put(segmentNumber, new PendingArchive(firstIndex, lastIndex));
        }
    }

    @Override
    public String roleName() {
        return "streaming-archiver";
    }

    @Override
    public void close() {
        writer.close();
    }
}
