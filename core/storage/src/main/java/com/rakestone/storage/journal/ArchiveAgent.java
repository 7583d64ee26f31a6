package com.rakestone.storage.journal;

import com.rakestone.storage.disk.DiskSpaceMonitor;
import com.rakestone.storage.disk.IoRateLimiter;
import org.agrona.CloseHelper;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Does all I/O of the archive volume, so that no other agent waits for it. It archives the segments that {@link
 * SegmentRetention} may prune, and on request committed entries before that. It reads a segment only if {@link
 * StreamingArchiver} has no copy.
 */
final class ArchiveAgent implements Agent, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ArchiveAgent.class);

    private static final long MIN_ARCHIVE_BYTES_PER_SECOND = 16L << 20;

    private final JournalContext context;
    private final SegmentRetention retention;
    private final DiskSpaceMonitor diskSpace;
    private final StreamingArchiver streamingArchiver;
    private final SegmentArchiver archiver;
    private final NanoClock clock;
    private final IoRateLimiter rateLimiter;
    private final ArchiveProgress progress;
    private boolean hasWork;
    private long sampleTimeNs;
    private long sampledJournalLength;

    ArchiveAgent(
            JournalContext context,
            SegmentRetention retention,
            DiskSpaceMonitor diskSpace,
            StreamingArchiver streamingArchiver) {
        this.context = context;
        this.retention = retention;
        this.diskSpace = diskSpace;
        this.streamingArchiver = streamingArchiver;
        progress = context.segments().archiveProgress;
        archiver = new SegmentArchiver(context);
        clock = context.environment().clock();
        rateLimiter = new IoRateLimiter(clock, MIN_ARCHIVE_BYTES_PER_SECOND);
        sampleTimeNs = clock.nanoTime();
        sampledJournalLength = getJournalLength();
    }

    @Override
    public int doWork() {
        return streamingArchiver.doWork() + archiveSegments();
    }

    private int archiveSegments() {
        long elapsedNs = clock.nanoTime() - sampleTimeNs;
        if (elapsedNs > context.options().getRetentionIntervalNs()) {
            sampleTimeNs += elapsedNs;
            diskSpace.sampleArchiveDisk();
            streamingArchiver.discardArchivesBefore(
                    context.segments().listRanges().get(0).segment().getNumber());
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
            hasWork = tryStartArchive();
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

    private boolean tryStartArchive() {
        // Read before the ranges, so that they include every truncation below these indexes.
        long requestedIndex =
                Math.min(progress.getRequestedIndex(), context.segments().getStableIndex());
        long prunableIndex = retention.getPrunableIndex();
        for (SegmentRange range : context.segments().listRanges()) {
            if (retention.needsArchive(range)) {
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
            if (archiver.hasGap() && !tryRepairGap()) {
                LOG.error(
                        "The archives have a gap between indexes {} and {}; copy that range from another replica",
                        archiver.getFirstIndex(),
                        archiver.getLastIndex());
                progress.setLastGapIndex(archiver.getLastIndex());
            }
            progress.setArchivedIndex(archiver.getLastIndex());
        }
    }

    private boolean tryRepairGap() {
        Segment segment = archiver.getSegment();
        String copyName = streamingArchiver.finishPendingFile(segment.getNumber());
        try (ArchiveRepair repair = new ArchiveRepair(context)) {
            return copyName != null
                    && repair.tryArchiveCopy(segment, copyName, archiver.getFirstIndex(), archiver.getLastIndex());
        }
    }

    @Override
    public String roleName() {
        return "archive";
    }

    @Override
    public void close() {
        CloseHelper.closeAll(streamingArchiver, archiver);
    }
}
