package com.rakestone.legacy.v4.engine.table;

import static com.rakestone.legacy.v4.engine.table.SnapshotFormat.BLOCK_HEADER_LENGTH;
import static com.rakestone.legacy.v4.engine.table.SnapshotFormat.MAX_BLOCK_LENGTH;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.rakestone.legacy.v4.protocol.LittleEndian;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.zip.CRC32C;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.OneToOneConcurrentArrayQueue;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The blocks of a snapshot that have not been read yet; never more than one whole snapshot. The tables' thread only
 * copies numbers into them. The reader, which may be another thread, encodes and checksums them.
 */
final class SnapshotBlockQueue {
    private static final int MAX_NUMBER_COUNT =
            (MAX_BLOCK_LENGTH - BLOCK_HEADER_LENGTH) / SnapshotFormat.MAX_NUMBER_LENGTH;

    /** A block's last word is the count of its numbers. */
    private static final int COUNT_INDEX = MAX_NUMBER_COUNT;

    private static final int MAX_PUBLISHED_BLOCK_COUNT = 128;

    private final Queue<long[]> publishedBlocks = new OneToOneConcurrentArrayQueue<>(MAX_PUBLISHED_BLOCK_COUNT);
    private final Queue<long[]> freeBlocks;

    // The tables' thread owns these fields.
    private final Queue<long[]> sealedBlocks = new ArrayDeque<>();
    private long[] openBlock;
    private int numberCount;

    // The reader owns these fields.
    private final UnsafeBuffer encodedBlock = new UnsafeBuffer(new byte[MAX_BLOCK_LENGTH]);
    private final CRC32C checksum = new CRC32C();
    private int encodedLength;
    private int readOffset;

    /** Takes blocks from {@code freeBlocks}, and returns each one when it has been read. */
    SnapshotBlockQueue(Queue<long[]> freeBlocks) {
        this.freeBlocks = freeBlocks;
        openBlock = acquireBlock();
    }

    /** Keeps the next {@code recordNumberCount} numbers in one block. */
    void beginRecord(int recordNumberCount) {
        if (numberCount + recordNumberCount > MAX_NUMBER_COUNT) {
            sealBlock();
        }
    }

    void writeNumber(long value) {
        openBlock[numberCount++] = value;
    }

    void writeText(String text) {
        byte[] bytes = Arrays.copyOf(text.getBytes(US_ASCII), text.length() + Long.BYTES);
        writeNumber(text.length());
        for (int index = 0; index < text.length(); index += Long.BYTES) {
            beginRecord(1);
            writeNumber(LittleEndian.getLong(bytes, index));
        }
    }

    void writeWords(RowTable table, int row) {
        for (int word = 0; word < table.getRowWidth(); word++) {
            openBlock[numberCount + word] = table.getWord(row, word);
        }
        numberCount += table.getRowWidth();
    }

    void sealBlock() {
        openBlock[COUNT_INDEX] = numberCount;
        sealedBlocks.add(openBlock);
        openBlock = acquireBlock();
        numberCount = 0;
    }

    /** Returns whether every sealed block has been passed to the reader. */
    boolean publishBlocks() {
        while (!sealedBlocks.isEmpty() && publishedBlocks.offer(sealedBlocks.element())) {
            sealedBlocks.remove();
        }
        return sealedBlocks.isEmpty();
    }

    boolean hasUnreadBytes() {
        return readOffset < encodedLength || !publishedBlocks.isEmpty();
    }

    /** Copies from the oldest block and returns the number of bytes copied. Requires {@link #hasUnreadBytes}. */
    int readBytes(MutableDirectBuffer target, int offset, int maxLength) {
        if (readOffset == encodedLength) {
            encodeBlock(publishedBlocks.remove());
        }
        int length = Math.min(maxLength, encodedLength - readOffset);
        target.putBytes(offset, encodedBlock, readOffset, length);
        readOffset += length;
        return length;
    }

    private void encodeBlock(long[] block) {
        byte[] bytes = encodedBlock.byteArray();
        int offset = BLOCK_HEADER_LENGTH;
        for (int index = 0; index < block[COUNT_INDEX]; index++) {
            offset = SnapshotFormat.putNumber(bytes, offset, block[index]);
        }
        int payloadLength = offset - BLOCK_HEADER_LENGTH;
        encodedBlock.putInt(0, payloadLength, LITTLE_ENDIAN);
        encodedBlock.putInt(
                SnapshotFormat.CHECKSUM_OFFSET,
                SnapshotFormat.computeChecksum(checksum, encodedBlock, payloadLength),
                LITTLE_ENDIAN);
        encodedLength = offset;
        readOffset = 0;
        freeBlocks.offer(block);
    }

    private long[] acquireBlock() {
        long[] block = freeBlocks.poll();
        return block == null ? new long[COUNT_INDEX + 1] : block;
    }
}
