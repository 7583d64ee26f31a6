package com.rakestone.storage.journal;

import com.rakestone.storage.disk.Disk;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Archives a range of a damaged segment from the copy that {@link StreamingArchiver} made of it. */
final class ArchiveRepair implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ArchiveRepair.class);

    private final Disk disk;
    private final Disk archiveDisk;
    private final ArchiveWriter writer;
    private long firstEpoch;
    private long nextIndex;

    ArchiveRepair(JournalContext context) {
        disk = context.disk();
        archiveDisk = context.environment().archiveDisk();
        writer = context.createArchiveWriter();
    }

    /** Returns whether {@code copyName} holds the whole range, which then has a durable archive. */
    boolean tryArchiveCopy(Segment segment, String copyName, long firstIndex, long lastIndex) {
        ArchiveSource copy = new ArchiveSource(
                archiveDisk, copyName, segment.getHeader().previous().index() + 1, Long.MAX_VALUE, 0);
        if (!isCopyOf(segment, copy)) {
            return false;
        }
        nextIndex = firstIndex;
        writer.openFile(SegmentArchiver.TEMPORARY_NAME);
        copy.readBatches(firstIndex, batch -> appendBatch(batch, firstIndex) <= lastIndex, LOG::warn);
        writer.finishFile();
        if (nextIndex != lastIndex + 1) {
            archiveDisk.delete(SegmentArchiver.TEMPORARY_NAME);
            return false;
        }
        writer.publishFile(SegmentArchiver.TEMPORARY_NAME, firstIndex, lastIndex, firstEpoch);
        LOG.info("Indexes {} to {} are archived from {}", firstIndex, lastIndex, copyName);
        return true;
    }

    /** Returns the index of the next batch to append. */
    private long appendBatch(Batch batch, long firstIndex) {
        if (batch.getFirstIndex() == firstIndex) {
            firstEpoch = batch.getEpoch();
        }
        if (batch.getFirstIndex() == nextIndex) {
            writer.append(batch);
            nextIndex = batch.getLastIndex() + 1;
        }
        return nextIndex;
    }

    /** An archive directory can outlive its data directory, so a file's name does not show whose copy it is. */
    private boolean isCopyOf(Segment segment, ArchiveSource copy) {
        try (SegmentReader reader = new SegmentReader(disk)) {
            if (!reader.openAt(segment, copy.firstIndex())) {
                return false;
            }
            Batch intactBatch = reader.readBatch();
            while (intactBatch == null && reader.skipToLaterBlock()) {
                intactBatch = reader.readBatch();
            }
            return intactBatch != null && containsBatch(copy, intactBatch);
        }
    }

    private static boolean containsBatch(ArchiveSource copy, Batch expected) {
        boolean[] isFound = {false};
        copy.readBatches(
                expected.getFirstIndex(),
                batch -> {
                    isFound[0] = batch.getFirstIndex() == expected.getFirstIndex()
                            && Arrays.equals(copyBytes(batch), copyBytes(expected));
                    return batch.getFirstIndex() < expected.getFirstIndex();
                },
                LOG::warn);
        return isFound[0];
    }

    private static byte[] copyBytes(Batch batch) {
        byte[] bytes = new byte[batch.getLength()];
        batch.getBuffer().getBytes(batch.getOffset(), bytes);
        return bytes;
    }

    @Override
    public void close() {
        writer.close();
    }
}
