package com.rakestone.storage.journal;

import com.rakestone.storage.disk.DiskSpaceMonitor;
import com.rakestone.storage.disk.IoRateLimiter;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/**
 * The background agent that archives the oldest segment and then recycles or deletes it, once both kept snapshots
 * cover it and no cursor pins it. A snapshot covers only committed entries, so archives hold no others. It reads the
 * segment only if {@link StreamingArchiver} has no copy.
 */
final class SegmentRetention implements Agent, AutoCloseable {
    private static final long MIN_ARCHIVE_BYTES_PER_SECOND = 16L << 20;

    private final JournalContext context;
    private final SegmentPreparer preparer;
    private final Prefetcher prefetcher;
    private final DiskSpaceMonitor diskSpace;
    private final StreamingArchiver streamingArchiver;
    private final SegmentArchiver archiver;
    private final NanoClock clock;
    private final IoRateLimiter rateLimiter;
    private @Nullable SegmentRange currentRange;
    private long sampleTimeNs;
    private long sampledJournalLength;

    SegmentRetention(
            JournalContext context,
            SegmentPreparer preparer,
            Prefetcher prefetcher,
            DiskSpaceMonitor diskSpace,
            StreamingArchiver streamingArchiver) {
        this.streamingArchiver = streamingArchiver;
        this.context = context;
        this.preparer = preparer;
        this.prefetcher = prefetcher;
        this.diskSpace = diskSpace;
        archiver = new SegmentArchiver(context.disk(), context.environment().archiveDisk());
        clock = context.environment().clock();
        rateLimiter = new IoRateLimiter(clock, MIN_ARCHIVE_BYTES_PER_SECOND);
        sampleTimeNs = clock.nanoTime();
        sampledJournalLength = getJournalLength();
    }

    @Override
    public int doWork() {
        long elapsedNs = clock.nanoTime() - sampleTimeNs;
        if (elapsedNs > context.options().getRetentionIntervalNs()) {
            sampleTimeNs += elapsedNs;
            diskSpace.sample();
            adjustArchiveRate(elapsedNs);
            if (currentRange == null) {
                selectOldestSegment();
            }
        }
        if (currentRange == null || !rateLimiter.isReady()) {
            return 0;
        }
        if (archiver.isActive()) {
            rateLimiter.recordBytes(archiver.archiveChunk());
            return 1;
        }
        // A cursor may have moved into the segment, or a snapshot been dropped, while it was archived.
        if (currentRange.lastIndex() > getPrunableIndex()) {
            return 0;
        }
        pruneSegment(currentRange);
        selectOldestSegment();
        return 1;
    }

    /** Archives half as fast again as the journal grows: enough to catch up, and no more. */
    private void adjustArchiveRate(long elapsedNs) {
        long journalLength = getJournalLength();
        double journalBytesPerSecond = (journalLength - sampledJournalLength) * 1e9 / elapsedNs;
        rateLimiter.setBytesPerSecond(Math.max(MIN_ARCHIVE_BYTES_PER_SECOND, (long) (1.5 * journalBytesPerSecond)));
        sampledJournalLength = journalLength;
    }

    private long getJournalLength() {
        Segment active = context.segments().getActive();
        return active.getNumber() * context.options().getSegmentLength() + active.getReadableLength();
    }

    private void selectOldestSegment() {
        SegmentRange oldest = context.segments().listRanges().get(0);
        currentRange = oldest.lastIndex() <= getPrunableIndex() ? oldest : null;
        if (currentRange != null
                && !context.options().areArchivesDiscarded()
                && !streamingArchiver.tryPublishArchive(currentRange)) {
            archiver.start(currentRange);
        }
    }

    private long getPrunableIndex() {
        long index = Math.min(
                context.snapshots().getPrunableIndex(), context.segments().getStableIndex());
        // A frozen peer's cursor must not fill the disk; that peer gets a snapshot instead.
        return diskSpace.isLow() ? index : Math.min(index, prefetcher.getPinnedIndex() - 1);
    }

    private void pruneSegment(SegmentRange range) {
        // Published first, so that a cursor whose read loses the race with the removal reports PRUNED, not DAMAGED.
        context.segments().setPrunedIndex(range.lastIndex());
        context.segments().removeOldest();
        if (diskSpace.isLow() || !preparer.recycle(range.segment())) {
            context.disk().delete(range.segment().getName());
        }
        // Removals must persist in order, or a power loss could leave a gap between segments.
        context.disk().syncDirectory();
    }

    @Override
    public String roleName() {
        return "segment-retention";
    }

    @Override
    public void close() {
        archiver.close();
    }
}
