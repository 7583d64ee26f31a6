package com.rakestone.storage.journal;

import com.rakestone.storage.disk.DiskSpaceMonitor;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;

/**
 * The background agent that recycles or deletes the oldest segment once it is archived, both kept snapshots cover it and
 * no cursor pins it. A snapshot covers only committed entries, so archives hold no others.
 */
final class SegmentRetention implements Agent {
    private final JournalContext context;
    private final SegmentPreparer preparer;
    private final Prefetcher prefetcher;
    private final DiskSpaceMonitor diskSpace;
    private final NanoClock clock;
    private final ArchiveProgress progress;
    private boolean hasWork;
    private long sampleTimeNs;
    private long observedArchivedIndex;

    SegmentRetention(
            JournalContext context, SegmentPreparer preparer, Prefetcher prefetcher, DiskSpaceMonitor diskSpace) {
        this.context = context;
        this.preparer = preparer;
        this.prefetcher = prefetcher;
        this.diskSpace = diskSpace;
        progress = context.segments().archiveProgress;
        clock = context.environment().clock();
        sampleTimeNs = clock.nanoTime();
    }

    @Override
    public int doWork() {
        long nowNs = clock.nanoTime();
        if (nowNs - sampleTimeNs > context.options().getRetentionIntervalNs()) {
            sampleTimeNs = nowNs;
            diskSpace.sampleDataDisk();
            hasWork = true;
        }
        if (hasWork || observedArchivedIndex != progress.getArchivedIndex()) {
            observedArchivedIndex = progress.getArchivedIndex();
            hasWork = tryPruneOldestSegment();
        }
        return hasWork ? 1 : 0;
    }

    private boolean tryPruneOldestSegment() {
        SegmentRange oldest = context.segments().listRanges().get(0);
        boolean isPrunable = !needsArchive(oldest) && oldest.lastIndex() <= getPrunableIndex();
        if (isPrunable) {
            pruneSegment(oldest);
        }
        return isPrunable;
    }

    /** Thread-safe. */
    boolean needsArchive(SegmentRange range) {
        return !context.options().areArchivesDiscarded()
                && range.lastIndex() >= Math.max(range.getFirstIndex(), progress.getArchivedIndex() + 1);
    }

    /** Thread-safe. */
    long getPrunableIndex() {
        long index = Math.min(
                context.snapshots().getPrunableIndex(), context.segments().getStableIndex());
        // A frozen peer's cursor must not fill the disk; that peer gets a snapshot instead.
        return diskSpace.isLow() ? index : Math.min(index, prefetcher.getPinnedIndex(diskSpace.hasSurplus()) - 1);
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
}
