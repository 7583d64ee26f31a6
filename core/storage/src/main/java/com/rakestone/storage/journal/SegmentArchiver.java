package com.rakestone.storage.journal;

import java.util.Objects;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies a segment's batches to an archive, one chunk per call. Damage splits the archive in two. */
final class SegmentArchiver implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentArchiver.class);

    static final String TEMPORARY_NAME = "archive.tmp";

    private final SegmentReader reader;
    private final ArchiveWriter writer;
    private @Nullable Segment segment;
    private long firstIndex;
    private long lastIndex;
    private long firstArchivedIndex;
    private long firstArchivedEpoch;
    private long lastArchivedIndex;
    private boolean isActive;
    private boolean hasGap;

    SegmentArchiver(JournalContext context) {
        reader = new SegmentReader(context.disk());
        writer = context.createArchiveWriter();
    }

    void start(Segment segment, long firstIndex, long lastIndex) {
        this.segment = segment;
        this.firstIndex = firstIndex;
        this.lastIndex = lastIndex;
        isActive = reader.openAt(segment, firstIndex);
        hasGap = !isActive;
    }

    Segment getSegment() {
        return Objects.requireNonNull(segment);
    }

    long getFirstIndex() {
        return firstIndex;
    }

    long getLastIndex() {
        return lastIndex;
    }

    long getLastArchivedIndex() {
        return lastArchivedIndex;
    }

    boolean hasGap() {
        return hasGap;
    }

    boolean isActive() {
        return isActive;
    }

    /** Returns the number of segment bytes read. Once {@link #isActive()} is false, the archive is durable. */
    int archiveChunk() {
        long startOffset = reader.getNextBlockOffset();
        while (isActive && reader.getNextBlockOffset() - startOffset < writer.getChunkLength()) {
            isActive = archiveBatch() && reader.getLastIndex() < lastIndex;
        }
        if (!isActive) {
            finishArchive();
            reader.close();
        }
        return (int) (reader.getNextBlockOffset() - startOffset);
    }

    /** Returns false if nothing more is readable. */
    private boolean archiveBatch() {
        Batch batch = reader.readBatch();
        if (batch != null) {
            if (!writer.isOpen()) {
                writer.openFile(TEMPORARY_NAME);
                firstArchivedIndex = batch.getFirstIndex();
                firstArchivedEpoch = batch.getEpoch();
            }
            writer.append(batch);
            lastArchivedIndex = batch.getLastIndex();
            return true;
        }
        hasGap = true;
        LOG.warn("{}", reader.describeDamage());
        finishArchive();
        return reader.skipToLaterBlock();
    }

    private void finishArchive() {
        if (writer.isOpen()) {
            writer.finishFile();
            writer.publishFile(TEMPORARY_NAME, firstArchivedIndex, lastArchivedIndex, firstArchivedEpoch);
        }
    }

    @Override
    public void close() {
        CloseHelper.closeAll(reader, writer);
    }
}
