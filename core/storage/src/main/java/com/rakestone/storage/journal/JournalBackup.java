package com.rakestone.storage.journal;

import com.rakestone.storage.disk.Disk;
import java.util.List;

/** The part of the journal that a backup holds, so that the archives reach its snapshot without a gap. */
public final class JournalBackup implements JournalVisitor {
    private static final String TEMPORARY_NAME = "archive.tmp";

    private final ArchiveWriter writer;
    private final long endIndex;

    private long firstIndex;
    private long firstEpoch;
    private long lastIndex;
    private long entryCount;

    private JournalBackup(ArchiveWriter writer, long endIndex) {
        this.writer = writer;
        this.endIndex = endIndex;
    }

    /**
     * Archives the entries of a replica's segments, through the committed {@code lastIndex}, to {@code target}. Returns
     * false if damage has left any of them out.
     */
    public static boolean archiveSegments(Disk disk, Disk archiveDisk, long lastIndex, Disk target) {
        SegmentListing listing = SegmentListing.read(disk);
        List<SegmentRange> ranges = SegmentRange.listRanges(listing.started());
        long fromIndex = ranges.stream().mapToLong(SegmentRange::getFirstIndex).reduce(lastIndex, Math::min);
        // The entries that an installed snapshot skipped are in no range.
        long expectedCount = ranges.stream()
                .mapToLong(range -> Math.max(0, Math.min(range.lastIndex(), lastIndex) - range.getFirstIndex() + 1))
                .sum();
        return archiveRange(disk, archiveDisk, fromIndex, lastIndex, target) >= expectedCount
                && listing.damagedNumbers().stream().noneMatch(number -> number < listing.getLastStartedNumber());
    }

    /** Archives the batches from the one that contains {@code fromIndex}. A gap starts another archive. Returns the entry count. */
    public static long archiveRange(Disk disk, Disk archiveDisk, long fromIndex, long lastIndex, Disk target) {
        try (ArchiveWriter writer = new ArchiveWriter(target, ArchiveOwner.findInSegments(SegmentListing.read(disk)))) {
            JournalBackup backup = new JournalBackup(writer, lastIndex);
            OfflineJournalReader.read(disk, archiveDisk, fromIndex, backup);
            backup.finishArchive();
            return backup.entryCount;
        }
    }

    public static List<String> listArchiveNames(Disk disk) {
        return ArchiveSource.listArchives(disk).stream()
                .map(ArchiveSource::name)
                .toList();
    }

    @Override
    public boolean onBatch(Batch batch) {
        if (batch.getLastIndex() > endIndex) {
            return false;
        }
        if (batch.getFirstIndex() != lastIndex + 1) {
            finishArchive();
        }
        if (!writer.isOpen()) {
            writer.openFile(TEMPORARY_NAME);
            firstIndex = batch.getFirstIndex();
            firstEpoch = batch.getEpoch();
        }
        writer.append(batch);
        lastIndex = batch.getLastIndex();
        entryCount += batch.getEntryCount();
        return true;
    }

    private void finishArchive() {
        if (writer.isOpen()) {
            writer.finishFile();
            writer.publishFile(TEMPORARY_NAME, firstIndex, lastIndex, firstEpoch);
        }
    }
}
