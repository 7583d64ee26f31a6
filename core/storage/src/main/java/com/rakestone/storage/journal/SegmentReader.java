package com.rakestone.storage.journal;

import com.rakestone.protocol.sbe.JournalBlockHeaderDecoder;
import com.rakestone.storage.disk.Disk;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.agrona.BitUtil;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Reads the batches of one segment at a time, following the checksum chain. Reusable; never writes. */
final class SegmentReader implements AutoCloseable {

    private final BlockReader blocks;
    private final int sectorLength;
    private final UnsafeBuffer payload = new UnsafeBuffer();
    private final Batch batch = new Batch();
    private int batchOffset;
    private long nextBlockOffset;
    private int lastChecksum;
    private long lastIndex;
    private @Nullable Consumer<String> paddingDamageHandler;

    SegmentReader(Disk disk) {
        blocks = new BlockReader(disk);
        sectorLength = disk.getSectorLength();
    }

    /** Also checks the padding of each block that is read. Damage there loses no entry. */
    void setPaddingDamageHandler(Consumer<String> handler) {
        paddingDamageHandler = handler;
    }

    /** Opens a file at its header block. Returns false if it does not exist. */
    boolean open(long number, LongSupplier readableLength) {
        moveTo(0, 0, 0);
        return blocks.open(number, readableLength);
    }

    /** Reads the header block after {@link #open}, or returns null if it is not intact. */
    @Nullable
    SegmentHeader readHeader() {
        if (!readBlock()) {
            return null;
        }
        batchOffset = payload.capacity();
        return SegmentHeader.decode(blocks.getFileName(), payload, 0);
    }

    /** Opens a segment at the block that holds {@code index}. Returns false if the file does not exist. */
    boolean openAt(Segment segment, long index) {
        if (!open(segment.getNumber(), segment::getReadableLength)) {
            return false;
        }
        lastIndex = segment.getHeader().previous().index();
        // Blocks are self-describing and ordered, so a binary search needs no index file.
        long low = sectorLength;
        long high = getReadableLength();
        while (low < high) {
            long middle = ((low + high) >>> 1) & -sectorLength;
            long offset = blocks.findHeader(middle, high);
            if (offset != BlockReader.NOT_FOUND && blocks.getFoundHeader().syncedIndex() < index) {
                moveToFoundBlock(offset);
                low = offset + sectorLength;
            } else {
                high = middle;
            }
        }
        return true;
    }

    boolean isOpenOn(Segment segment) {
        return blocks.isOpenOn(segment.getNumber());
    }

    /** Returns the next batch, valid until the next call, or null if the next block is unwritten, torn or damaged. */
    @Nullable
    Batch readBatch() {
        if (nextBlockOffset == 0 && readHeader() == null) {
            return null;
        }
        if (batchOffset >= payload.capacity() && !readBlock()) {
            return null;
        }
        batchOffset += batch.wrap(payload, batchOffset).getLength();
        lastIndex = batch.getLastIndex();
        return batch;
    }

    private boolean readBlock() {
        JournalBlockHeaderDecoder header = blocks.readBlock(nextBlockOffset, payload);
        if (header == null
                || header.previousChecksum() != lastChecksum
                || (nextBlockOffset > 0 && !hasConsecutiveBatches())) {
            batchOffset = payload.capacity();
            return false;
        }
        if (paddingDamageHandler != null && !blocks.hasZeroPadding()) {
            paddingDamageHandler.accept(
                    "%s is damaged in the padding of the block at offset %d; its entries are readable"
                            .formatted(blocks.getFileName(), nextBlockOffset));
        }
        nextBlockOffset += BitUtil.align(BlockBuilder.HEADER_LENGTH + header.payloadLength(), sectorLength);
        lastChecksum = header.checksum();
        lastIndex = header.syncedIndex();
        batchOffset = 0;
        return true;
    }

    private boolean hasConsecutiveBatches() {
        long previousIndex = lastIndex;
        for (int offset = 0; offset < payload.capacity(); offset += batch.getLength()) {
            if (!batch.wrapAndValidate(payload, offset, payload.capacity() - offset)
                    || batch.getFirstIndex() != previousIndex + 1) {
                return false;
            }
            previousIndex = batch.getLastIndex();
        }
        return true;
    }

    /**
     * After a failed read, returns whether a block follows the unreadable one. Only one write is ever in flight, so a
     * later block proves that the unreadable one was synced: it is damaged, not torn.
     */
    boolean hasLaterBlock() {
        boolean found = findLaterBlock() != BlockReader.NOT_FOUND;
        blocks.discardWindow();
        return found;
    }

    /** After a failed read, moves to the next block with an intact header. Returns false if there is none. */
    boolean skipToLaterBlock() {
        long offset = findLaterBlock();
        if (offset != BlockReader.NOT_FOUND) {
            moveToFoundBlock(offset);
        }
        return offset != BlockReader.NOT_FOUND;
    }

    private long findLaterBlock() {
        return blocks.findHeader(nextBlockOffset + sectorLength, Long.MAX_VALUE);
    }

    private void moveToFoundBlock(long offset) {
        moveTo(
                offset,
                blocks.getFoundHeader().previousChecksum(),
                blocks.getFoundHeader().syncedIndex());
    }

    private void moveTo(long blockOffset, int previousChecksum, long previousIndex) {
        nextBlockOffset = blockOffset;
        lastChecksum = previousChecksum;
        lastIndex = previousIndex;
        batchOffset = payload.capacity();
    }

    /** After a failed read, returns whether the file ends before or inside the unreadable block. */
    boolean isAtEndOfFile() {
        JournalBlockHeaderDecoder header = blocks.readHeader(nextBlockOffset);
        return nextBlockOffset + BlockBuilder.HEADER_LENGTH + (header == null ? 0 : header.payloadLength())
                > getReadableLength();
    }

    String describeDamage() {
        return "%s is damaged at offset %d, after index %d".formatted(blocks.getFileName(), nextBlockOffset, lastIndex);
    }

    long getReadableLength() {
        return blocks.getReadableLength();
    }

    long getNextBlockOffset() {
        return nextBlockOffset;
    }

    int getLastChecksum() {
        return lastChecksum;
    }

    /** Returns the index before the next batch. */
    long getLastIndex() {
        return lastIndex;
    }

    @Override
    public void close() {
        blocks.close();
    }
}
