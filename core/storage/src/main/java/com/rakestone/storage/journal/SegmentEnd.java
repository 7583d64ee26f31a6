package com.rakestone.storage.journal;

import com.rakestone.storage.LogPosition;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.StorageException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The end of a segment's intact blocks.
 *
 * @param length the offset of the first unwritten, torn or damaged block
 * @param epochStarts the first position of each epoch that started in the segment
 * @param damage a description if that block had been synced, otherwise null
 */
record SegmentEnd(
        long length,
        int lastChecksum,
        long lastIndex,
        long journalTimeNs,
        List<LogPosition> epochStarts,
        @Nullable String damage) {
    static SegmentEnd scan(Disk disk, Segment segment) {
        EpochTable epochs = new EpochTable(segment.getHeader().previous());
        long journalTimeNs = segment.getHeader().journalTimeNs();
        try (SegmentReader reader = new SegmentReader(disk)) {
            if (!reader.open(segment.getNumber(), segment::getReadableLength)) {
                throw new StorageException(segment.getName() + " was removed from " + disk + " while it was locked");
            }
            for (Batch batch = reader.readBatch(); batch != null; batch = reader.readBatch()) {
                epochs.recordBatch(batch.getEpoch(), batch.getFirstIndex());
                journalTimeNs = batch.getJournalTimeNs();
            }
            return new SegmentEnd(
                    reader.getNextBlockOffset(),
                    reader.getLastChecksum(),
                    reader.getLastIndex(),
                    journalTimeNs,
                    epochs.getStarts(),
                    reader.hasLaterBlock() ? reader.describeDamage() : null);
        }
    }
}
