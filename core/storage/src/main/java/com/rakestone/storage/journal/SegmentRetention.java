package com.rakestone.storage.journal;

import com.rakestone.storage.disk.DiskSpaceMonitor;
import com.rakestone.storage.disk.IoRateLimiter;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;

/**
 * The background agent that archives the oldest segment and then recycles or deletes it, once both kept snapshots
 * cover it and no cursor pins it. A snapshot covers only committed entries, so archives hold no others. It reads the
 * segment only if {@link StreamingArchiver} has no copy. On request it archives committed entries earlier.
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
    private final ArchiveProgress progress;
    private boolean hasWork;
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
        progress = context.segments().archiveProgress;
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
            hasWork = true;
        }
        // An operator waits for a requested archive, and no orders do, so it is not paced.
        boolean isRequested = progress.getArchivedIndex() < progress.getRequestedIndex();
        if (!isRequested && !(hasWork && rateLimiter.isReady())) {
            return 0;
        }
        if (archiver.isActive()) {
            int byteCount = archiver.archiveChunk();
            progress.setCopiedIndex(archiver.getLastArchivedIndex());
            rateLimiter.recordBytes(isRequested ? 0 : byteCount);
            recordFinishedArchive();
        } else {
            hasWork = tryPruneOldestSegment() || tryStartArchive();
        }
        return hasWork ? 1 : 0;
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

    private boolean tryPruneOldestSegment() {
        SegmentRange oldest = context.segments().listRanges().get(0);
        boolean isPrunable = !needsArchive(oldest) && oldest.lastIndex() <= getPrunableIndex();
        if (isPrunable) {
            streamingArchiver.discardArchive(oldest.segment().getNumber());
            pruneSegment(oldest);
        }
        return isPrunable;
    }

    private boolean needsArchive(SegmentRange range) {
        return !context.options().areArchivesDiscarded()
                && range.lastIndex() >= Math.max(range.getFirstIndex(), progress.getArchivedIndex() + 1);
    }

    private boolean tryStartArchive() {
        // Read before the ranges, so that they include every truncation below these indexes.
        long requestedIndex =
                Math.min(progress.getRequestedIndex(), context.segments().getStableIndex());
        long prunableIndex = getPrunableIndex();
        for (SegmentRange range : context.segments().listRanges()) {
            if (needsArchive(range)) {
                return tryStartArchive(
                        range,
                        range.lastIndex() <= prunableIndex
                                ? range.lastIndex()
                                : Math.min(range.lastIndex(), requestedIndex));
            }
        }
        return false;
    }

    private boolean tryStartArchive(SegmentRange range, long lastIndex) {
        long archivedIndex = progress.getArchivedIndex();
        long firstIndex = Math.max(range.getFirstIndex(), archivedIndex + 1);
        if (firstIndex > lastIndex) {
            return false;
        }
        if (range.segment().getHeader().keptIndex() < range.getFirstIndex() - 1) {
            progress.setLastGapIndex(range.getFirstIndex() - 1);
        }
        if (range.isSealed()
                && streamingArchiver.tryPublishArchive(range.segment().getNumber(), firstIndex, lastIndex)) {
            progress.setArchivedIndex(lastIndex);
        } else {
            archiver.start(range.segment(), firstIndex, lastIndex);
            recordFinishedArchive();
        }
        return true;
    }

    private void recordFinishedArchive() {
        if (!archiver.isActive()) {
            if (archiver.hasGap()) {
                progress.setLastGapIndex(archiver.getLastIndex());
            }
            progress.setArchivedIndex(archiver.getLastIndex());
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
