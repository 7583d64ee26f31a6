package com.rakestone.storage.journal;

import com.rakestone.storage.StorageOptions;
import com.rakestone.storage.disk.Disk;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeSet;
import org.agrona.CloseHelper;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.OneToOneConcurrentArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * Compresses each segment's batches from memory while the segment is written, so that archiving reads nothing from the
 * journal's disk. The file keeps a temporary name until its entries are known to be committed. A segment that was
 * truncated, that an earlier process sealed, or of which this missed a batch, is left to {@link SegmentArchiver}. Its file
 * stays until the segment is pruned, for {@link ArchiveRepair}. See journal/retention.md.
 */
final class StreamingArchiver implements Agent, AutoCloseable {
    private static final String TEMPORARY_PREFIX = "pending-archive-";
    private static final int MAX_LENGTH_PER_CYCLE = 1 << 20;
    private static final int MAX_QUEUED_SEGMENTS = 1024;

    private record SegmentStart(long number, long ringPosition) {}

    private record PendingArchive(long firstIndex, long lastIndex, long firstEpoch) {}

    private final Disk disk;
    private final boolean isEnabled;
    private final JournalRing ring;
    private final RingFollower follower;
    private final Queue<SegmentStart> segmentStarts = new OneToOneConcurrentArrayQueue<>(MAX_QUEUED_SEGMENTS);
    private final ArchiveWriter writer;
    private final Batch ringBatch = new Batch();
    private final Map<Long, PendingArchive> archivesBySegment = new HashMap<>();
    private final NavigableSet<Long> unpublishedNumbers = new TreeSet<>();

    /** The segment that was active at the start. Its batches up to {@link #resumedLastIndex} are not in the ring. */
    private final Segment resumedSegment;

    private final long resumedLastIndex;
    private final SegmentReader resumedReader;
    private boolean isResuming;
    private long followedSegmentNumber;
    private long segmentNumber;
    private long firstIndex;
    private long firstEpoch;
    private long lastIndex;
    private boolean isStarted;

    StreamingArchiver(JournalContext context, JournalRing ring, long lastJournalIndex) {
        StorageOptions options = context.options();
        disk = context.environment().archiveDisk();
        resumedSegment = context.segments().getActive();
        resumedLastIndex = lastJournalIndex;
        resumedReader = new SegmentReader(context.disk());
        isEnabled = !options.areArchivesDiscarded();
        this.ring = ring;
        follower = new RingFollower(ring, options.getMaxBatchLength());
        writer = context.createArchiveWriter();
    }

    /** Writer thread: the batches from {@code ringPosition} on, which are not released yet, are in segment {@code number}. */
    void onSegmentStarted(long number, long ringPosition) {
        // If the queue is full, the earlier segment's file gets the wrong range and is not published.
        segmentStarts.offer(new SegmentStart(number, ringPosition));
    }

    @Override
    public int doWork() {
        if (!isStarted) {
            isStarted = true;
            keepFilesOfSealedSegments();
            long resumedFirstIndex = resumedSegment.getHeader().previous().index() + 1;
            isResuming = isEnabled
                    && resumedFirstIndex <= resumedLastIndex
                    && resumedReader.openAt(resumedSegment, resumedFirstIndex);
        }
        if (isResuming) {
            compressResumedBatches();
            return 1;
        }
        if (isEnabled && compressBatches()) {
            return 1;
        }
        // A short write delays the journal's next one least. Under load, writes grow to a whole chunk.
        writer.writeCompressedBlocks();
        // Only a backlog counts as work, so that the thread does not run a duty cycle for each journal write.
        return 0;
    }

    private void keepFilesOfSealedSegments() {
        for (String name : disk.list(TEMPORARY_PREFIX)) {
            String suffix = name.substring(TEMPORARY_PREFIX.length());
            if (isEnabled && suffix.matches("\\d{1,18}") && Long.parseLong(suffix) < resumedSegment.getNumber()) {
                unpublishedNumbers.add(Long.parseLong(suffix));
            } else {
                disk.delete(name);
            }
        }
    }

    private void compressResumedBatches() {
        long endOffset = resumedReader.getNextBlockOffset() + MAX_LENGTH_PER_CYCLE;
        while (isResuming && resumedReader.getNextBlockOffset() < endOffset) {
            Batch resumedBatch = resumedReader.readBatch();
            if (resumedBatch != null) {
                appendBatch(resumedSegment.getNumber(), resumedBatch);
            }
            isResuming = resumedBatch != null && resumedBatch.getLastIndex() < resumedLastIndex;
        }
        if (!isResuming) {
            resumedReader.close();
        }
    }

    /** Completes the segment's file and returns its name, or null if it has none. */
    @Nullable
    String finishPendingFile(long number) {
        endSegment(number);
        return unpublishedNumbers.contains(number) ? TEMPORARY_PREFIX + number : null;
    }

    /** Makes the segment's file its durable archive if it holds exactly these entries. */
    boolean tryPublishArchive(long number, long firstArchiveIndex, long lastArchiveIndex) {
        endSegment(number);
        PendingArchive archive = archivesBySegment.get(number);
        if (archive == null || archive.firstIndex() != firstArchiveIndex || archive.lastIndex() != lastArchiveIndex) {
            return false;
        }
        archivesBySegment.remove(number);
        unpublishedNumbers.remove(number);
        writer.publishFile(TEMPORARY_PREFIX + number, firstArchiveIndex, lastArchiveIndex, archive.firstEpoch());
        return true;
    }

    /** Deletes the unpublished files of the segments before {@code firstNumber}, which are pruned. */
    void discardArchivesBefore(long firstNumber) {
        endSegment(firstNumber - 1);
        for (long number : List.copyOf(unpublishedNumbers.headSet(firstNumber))) {
            unpublishedNumbers.remove(number);
            archivesBySegment.remove(number);
            disk.delete(TEMPORARY_PREFIX + number);
        }
    }

    private void endSegment(long number) {
        if (segmentNumber <= number) {
            // Batches of this segment that are still queued will be skipped.
            closeSegment();
            segmentNumber = number;
        }
    }

    /** Returns whether a backlog remains. */
    private boolean compressBatches() {
        // Read first, so that every segment start below it is visible.
        long releasedPosition = ring.getReleasedPosition();
        long endPosition = Math.min(releasedPosition, follower.getPosition() + MAX_LENGTH_PER_CYCLE);
        while (follower.getPosition() < endPosition) {
            SegmentStart next = segmentStarts.peek();
            if (next != null && (next.ringPosition() <= follower.getPosition() || follower.isOverrun())) {
                followedSegmentNumber = segmentStarts.remove().number();
                follower.setPosition(next.ringPosition());
            } else if (!follower.readRecord()) {
                return false;
            } else if (follower.getTag() == JournalTail.BATCH_TAG) {
                appendBatch(followedSegmentNumber, ringBatch.wrap(follower.getBody(), 0));
            }
        }
        return follower.getPosition() < releasedPosition;
    }

    private void appendBatch(long number, Batch batch) {
        if (number > segmentNumber) {
            closeSegment();
            segmentNumber = number;
            firstIndex = batch.getFirstIndex();
            firstEpoch = batch.getEpoch();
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
            unpublishedNumbers.add(segmentNumber);
            archivesBySegment.put(segmentNumber, new PendingArchive(firstIndex, lastIndex, firstEpoch));
        }
    }

    @Override
    public String roleName() {
        return "streaming-archiver";
    }

    @Override
    public void close() {
        CloseHelper.closeAll(writer, resumedReader);
    }
}
