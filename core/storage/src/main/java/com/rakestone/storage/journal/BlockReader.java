package com.rakestone.storage.journal;

import com.rakestone.protocol.sbe.JournalBlockHeaderDecoder;
import com.rakestone.storage.disk.Checksum;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.DiskFile;
import com.rakestone.storage.disk.OpenMode;
import com.rakestone.storage.disk.StorageException;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.agrona.BitUtil;
import org.agrona.CloseHelper;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Validates the blocks of one segment file at a time, through a read-ahead window. Never writes. */
final class BlockReader implements AutoCloseable {
    static final long NOT_FOUND = -1;

    /** Several times the longest block. Longer damage at the journal's end reads as a torn tail. */
    private static final int MAX_SEARCH_LENGTH = 16 * Batch.MAX_LENGTH;

    private final Disk disk;
    private final UnsafeBuffer buffer = new UnsafeBuffer();
    private final JournalBlockHeaderDecoder header = new JournalBlockHeaderDecoder();
    private final Checksum checksum = new Checksum();
    private ByteBuffer window = ByteBuffer.allocate(0);
    private long windowOffset;
    private int windowLength;
    private @Nullable DiskFile file;
    private LongSupplier readableLength = () -> 0;
    private long fileLength;
    private long segmentNumber;

    BlockReader(Disk disk) {
        this.disk = disk;
    }

    /** Returns false if the file does not exist: retention may remove it at any time. */
    boolean open(long number, LongSupplier length) {
        close();
        segmentNumber = number;
        readableLength = length;
        try {
            file = disk.open(getFileName(), OpenMode.READ_DIRECT);
            fileLength = file.getLength();
            return true;
        } catch (StorageException e) {
            if (disk.exists(getFileName())) {
                throw e;
            }
            return false;
        }
    }

    boolean isOpenOn(long number) {
        return file != null && segmentNumber == number;
    }

    long getReadableLength() {
        return Math.min(fileLength, readableLength.getAsLong());
    }

    String getFileName() {
        return SegmentNames.getName(segmentNumber);
    }

    /** Returns the intact header of this segment at {@code fileOffset}, valid until the next read, or null. */
    @Nullable
    JournalBlockHeaderDecoder readHeader(long fileOffset) {
        boolean intact = load(fileOffset, BlockBuilder.HEADER_LENGTH)
                && header.segmentNumber() == segmentNumber
                && checksum.isIntact(buffer, header.offset(), BlockBuilder.HEADER_LENGTH)
                && header.payloadLength() > 0
                && header.payloadLength() < MAX_SEARCH_LENGTH;
        return intact ? header : null;
    }

    /** Like {@link #readHeader}, but also requires an intact payload, and wraps {@code payload} around it. */
    @Nullable
    JournalBlockHeaderDecoder readBlock(long fileOffset, DirectBuffer payload) {
        if (readHeader(fileOffset) == null || !load(fileOffset, BlockBuilder.HEADER_LENGTH + header.payloadLength())) {
            return null;
        }
        int payloadOffset = header.offset() + BlockBuilder.HEADER_LENGTH;
        if (checksum.compute(buffer, payloadOffset, header.payloadLength()) != header.payloadChecksum()) {
            return null;
        }
        payload.wrap(buffer, payloadOffset, header.payloadLength());
        return header;
    }

    /** Returns whether the block that {@link #readBlock} returned is padded with zeros, which no checksum covers. */
    boolean hasZeroPadding() {
        int payloadEnd = header.offset() + BlockBuilder.HEADER_LENGTH + header.payloadLength();
        int blockEnd = Math.min(windowLength, BitUtil.align(payloadEnd, disk.getSectorLength()));
        return IntStream.range(payloadEnd, blockEnd).allMatch(offset -> buffer.getByte(offset) == 0);
    }

    /** Returns the offset of the first intact header from {@code startOffset} to below {@code endOffset}. */
    long findHeader(long startOffset, long endOffset) {
        long searchEnd = Math.min(Math.min(endOffset, getReadableLength()), startOffset + MAX_SEARCH_LENGTH);
        for (long offset = startOffset; offset < searchEnd; offset += disk.getSectorLength()) {
            if (readHeader(offset) != null) {
                return offset;
            }
        }
        return NOT_FOUND;
    }

    /** Returns the header that {@link #findHeader} found. */
    JournalBlockHeaderDecoder getFoundHeader() {
        return header;
    }

    void discardWindow() {
        windowLength = 0;
    }

    /** Brings a range into the window and wraps the header at its start. Returns false beyond the readable length. */
    private boolean load(long fileOffset, int length) {
        if (fileOffset < windowOffset || fileOffset + length > windowOffset + windowLength) {
            long remainingLength = getReadableLength() - fileOffset;
            if (remainingLength < length) {
                return false;
            }
            fillWindow(fileOffset, (int) Math.min(remainingLength, Math.max(length, disk.getChunkLength())));
        }
        header.wrap(
                buffer,
                (int) (fileOffset - windowOffset),
                BlockBuilder.HEADER_LENGTH,
                JournalBlockHeaderDecoder.SCHEMA_VERSION);
        return fileOffset + length <= windowOffset + windowLength;
    }

    private void fillWindow(long fileOffset, int length) {
        if (window.capacity() < length) {
            window = disk.allocateBuffer(BitUtil.findNextPositivePowerOfTwo(length));
            buffer.wrap(window);
        }
        windowOffset = fileOffset;
        windowLength = Objects.requireNonNull(file)
                .read(fileOffset, window.clear().limit(BitUtil.align(length, disk.getSectorLength())));
    }

    @Override
    public void close() {
        CloseHelper.close(file);
        file = null;
        discardWindow();
    }
}
