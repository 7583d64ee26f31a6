package com.rakestone.storage.journal;

import com.rakestone.storage.FormatVersion;
import com.rakestone.storage.LogPosition;
import com.rakestone.storage.ReplicaIdentity;
import com.rakestone.storage.StorageContext;
import com.rakestone.storage.StorageOptions;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.DiskSpaceMonitor;
import com.rakestone.storage.snapshot.Snapshot;
import com.rakestone.storage.snapshot.SnapshotStore;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.CloseHelper;
import org.agrona.concurrent.Agent;

/** Assembles the journal and its agents. */
public final class JournalStore implements AutoCloseable {
    private final DiskSpaceMonitor diskSpace;
    private final SegmentPreparer preparer;
    private final Prefetcher prefetcher;
    private final ArchiveAgent archiveAgent;
    private final SegmentRetention retention;
    private final JournalWriter writer;
    private final Journal journal;

    /** Opens a repaired journal and makes it continue the latest snapshot. Blocks until it is synced. */
    public JournalStore(StorageContext environment, StorageOptions options, JournalScan scan, SnapshotStore snapshots) {
        Disk disk = environment.disk();
        SegmentCatalog segments = new SegmentCatalog(scan.getSegments());
        JournalContext context = new JournalContext(environment, scan.getIdentity(), options, segments, snapshots);
        JournalRing ring = new JournalRing(disk.allocateBuffer(options.getTailLength()));
        diskSpace = new DiskSpaceMonitor(disk, environment.archiveDisk(), options.getLowDiskSpaceBytes());
        preparer = new SegmentPreparer(
                disk,
                options,
                segments.getActive().getNumber() + 1,
                () -> segments.getActive().getReadableLength());
        prefetcher = new Prefetcher(context);
        StreamingArchiver archiver =
                new StreamingArchiver(context, ring, scan.getEnd().lastIndex());
        retention = new SegmentRetention(context, preparer, prefetcher, diskSpace);
        archiveAgent = new ArchiveAgent(context, retention, diskSpace, archiver);
        writer = new JournalWriter(context, ring, preparer, archiver, scan.getEnd());
        journal = new Journal(context, ring, scan, prefetcher);
        if (scan.getEnd().damage() != null
                || segments.getActive().getHeader().formatVersion() < FormatVersion.CURRENT) {
            // Intact blocks follow a damaged one, so its segment must not be written again. After an upgrade, a segment
            // of the current version makes the earlier build refuse the journal before it has any new entry.
            journal.restartAt(journal.getLastPosition(), journal.getLastJournalTimeNs(), journal.getLastIndex());
        }
        alignWithSnapshot(snapshots);
        syncJournal();
    }

    /**
     * Appends and syncs the batches that {@code source} passes to its visitor. Later entries start a new segment, because a reader
     * takes a segment's journal generation from its first batch. Only for use before the agents run.
     */
    public void appendBatches(Consumer<JournalVisitor> source) {
        source.accept(batch -> {
            if (!journal.hasCapacity(batch.getLength())) {
                syncJournal();
            }
            return journal.append(batch);
        });
        syncJournal();
        journal.restartAt(journal.getLastPosition(), journal.getLastJournalTimeNs(), journal.getLastIndex());
        syncJournal();
    }

    private void syncJournal() {
        while (!journal.isSynced()) {
            if (!writer.writeQueuedRecords()) {
                preparer.doWork();
            }
        }
    }

    /** Resets a journal that lacks the snapshot's position: after damage, or a crash right after an installation. */
    private void alignWithSnapshot(SnapshotStore snapshots) {
        Snapshot snapshot = snapshots.getLatest();
        LogPosition position = snapshot == null ? LogPosition.NONE : snapshot.position();
        if (journal.getEpochAt(position.index()) != position.epoch()) {
            long commitIndex = snapshots.getSnapshots().stream()
                    .mapToLong(kept -> getProvenCommitIndex(kept.position()))
                    .max()
                    .orElse(0);
            journal.reset(position, snapshot == null ? 0 : snapshot.journalTimeNs(), commitIndex);
        }
    }

    /** One primary wrote each epoch, so earlier entries of a committed entry's epoch are committed too. */
    private long getProvenCommitIndex(LogPosition committed) {
        long index = Math.min(committed.index(), journal.getLastIndex());
        return journal.getEpochAt(index) == committed.epoch() ? index : 0;
    }

    /** Creates the first segment of an empty journal. */
    public static void format(Disk disk, ReplicaIdentity identity, StorageOptions options) {
        try (SegmentPreparer preparer = new SegmentPreparer(disk, options, 1, () -> 0)) {
            SegmentFile spare;
            do {
                preparer.doWork();
                spare = preparer.pollSpare();
            } while (spare == null);
            try (SegmentFile file = spare) {
                file.writeHeader(
                        new BlockBuilder(disk, options), SegmentHeader.create(identity, LogPosition.NONE, 0, 0));
            }
        }
    }

    public static boolean exists(Disk disk) {
        return !SegmentNames.listNumbers(disk).isEmpty();
    }

    public Journal getJournal() {
        return journal;
    }

    public Agent getWriterAgent() {
        return writer;
    }

    public List<Agent> getBackgroundAgents() {
        return List.of(preparer, prefetcher, retention);
    }

    public Agent getArchiveAgent() {
        return archiveAgent;
    }

    public DiskSpaceMonitor getDiskSpace() {
        return diskSpace;
    }

    @Override
    public void close() {
        CloseHelper.closeAll(writer, preparer, prefetcher, archiveAgent);
    }
}
