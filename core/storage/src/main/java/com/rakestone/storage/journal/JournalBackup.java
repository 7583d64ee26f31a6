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

    private JournalBackup(ArchiveWriter writer, long endIndex) {
        this.writer = writer;
        this.endIndex = endIndex;
    }

    /** Archives the entries of a replica's segments, through the committed {@code lastIndex}, to {@code target}. */
    public static void archiveSegments(Disk disk, Disk archiveDisk, long lastIndex, Disk target) {
        long fromIndex = SegmentRange.listRanges(SegmentListing.read(disk).started()).stream()
                .mapToLong(SegmentRange::getFirstIndex)
                .reduce(lastIndex, Math::min);
        archiveRange(disk, archiveDisk, fromIndex, lastIndex, target);
    }

    /** Archives the batches from the one that contains {@code fromIndex}. A gap starts another archive. */
    public static void archiveRange(Disk disk, Disk archiveDisk, long fromIndex, long lastIndex, Disk target) {
        try (ArchiveWriter writer = new ArchiveWriter(target)) {
            JournalBackup backup = new JournalBackup(writer, lastIndex);
            OfflineJournalReader.read(disk, archiveDisk, fromIndex, backup);
            backup.finishArchive();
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
        return true;
    }

    private void finishArchive() {
        if (writer.isOpen()) {
            writer.finishFile();
            writer.publishFile(TEMPORARY_NAME, firstIndex, lastIndex, firstEpoch);
        }
    }
}
