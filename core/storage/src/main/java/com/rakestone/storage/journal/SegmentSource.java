package com.rakestone.storage.journal;

import com.rakestone.protocol.JournalGenerations;
import com.rakestone.storage.disk.Disk;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A live segment as a source of batches. A replica may be appending to it. */
record SegmentSource(Disk disk, SegmentRange range) implements BatchSource {
    @Override
    public long getFirstIndex() {
        return range.getFirstIndex();
    }

    @Override
    public long getLastIndex() {
        return range.lastIndex();
    }

    @Override
    public boolean readBatches(long fromIndex, Predicate<Batch> handler, Consumer<String> damageHandler) {
        try (SegmentReader reader = new SegmentReader(disk)) {
            return readBatches(reader, fromIndex, handler, damageHandler);
        }
    }

    @Override
    public void verifyFile(long fromIndex, Consumer<String> damageHandler) {
        try (SegmentReader reader = new SegmentReader(disk)) {
            reader.setPaddingDamageHandler(damageHandler);
            if (reader.open(range.segment().getNumber(), range.segment()::getReadableLength)) {
                reader.readHeader();
                readBatches(reader, fromIndex, batch -> true, damageHandler);
            }
        }
    }

    private boolean readBatches(
            SegmentReader reader, long fromIndex, Predicate<Batch> handler, Consumer<String> damageHandler) {
        if (!reader.openAt(range.segment(), Math.max(fromIndex, getFirstIndex()))) {
            return false;
        }
        while (readUntilDamage(reader, handler)) {
            if (!disk.exists(range.segment().getName())) {
                return false;
            }
            damageHandler.accept(reader.describeDamage());
            if (!reader.skipToLaterBlock()) {
                break;
            }
        }
        return true;
    }

    /** A restore starts a new directory, so the first batch tells. A segment without one supersedes nothing. */
    @Override
    public long readGeneration() {
        try (SegmentReader reader = new SegmentReader(disk)) {
            Batch batch = reader.openAt(range.segment(), getFirstIndex()) ? reader.readBatch() : null;
            return JournalGenerations.fromEpoch(batch == null ? 0 : batch.getEpoch());
        }
    }

    /** Returns true if reading stopped at damage. */
    private boolean readUntilDamage(SegmentReader reader, Predicate<Batch> handler) {
        while (reader.getLastIndex() < range.lastIndex()) {
            Batch batch = reader.readBatch();
            if (batch == null) {
                if (!range.isSealed() && !reader.hasLaterBlock()) {
                    return false;
                }
                // A running replica may have completed the block since the first attempt.
                batch = reader.readBatch();
            }
            if (batch == null || !handler.test(batch)) {
                return batch == null;
            }
        }
        return false;
    }
}
