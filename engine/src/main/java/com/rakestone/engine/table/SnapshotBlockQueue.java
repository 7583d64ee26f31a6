package com.rakestone.engine.table;

import static com.rakestone.engine.table.SnapshotFormat.BLOCK_HEADER_LENGTH;
import static com.rakestone.engine.table.SnapshotFormat.MAX_BLOCK_LENGTH;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.rakestone.protocol.LittleEndian;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Encoded snapshot blocks that have not been read yet. It never holds more than one whole snapshot. */
final class SnapshotBlockQueue {
    private final ArrayDeque<UnsafeBuffer> sealedBlocks = new ArrayDeque<>();
    private final ArrayDeque<UnsafeBuffer> freeBlocks;
    private final CRC32C checksum = new CRC32C();
    private UnsafeBuffer openBlock;
    private int writeOffset = BLOCK_HEADER_LENGTH;
    private int readOffset;

    /** Takes blocks from {@code freeBlocks}, and returns each one when it has been read. */
    SnapshotBlockQueue(ArrayDeque<UnsafeBuffer> freeBlocks) {
        this.freeBlocks = freeBlocks;
        openBlock = acquireBlock();
    }

    /** Keeps the next {@code numberCount} numbers in one block. */
    void beginRecord(int numberCount) {
        if (writeOffset + numberCount * SnapshotFormat.MAX_NUMBER_LENGTH > MAX_BLOCK_LENGTH) {
            sealBlock();
        }
    }

    void writeNumber(long value) {
        writeOffset = SnapshotFormat.putNumber(openBlock.byteArray(), writeOffset, value);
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
        byte[] block = openBlock.byteArray();
        int offset = writeOffset;
        for (int word = 0; word < table.getRowWidth(); word++) {
            offset = SnapshotFormat.putNumber(block, offset, table.getWord(row, word));
        }
        writeOffset = offset;
    }

    void sealBlock() {
        int payloadLength = writeOffset - BLOCK_HEADER_LENGTH;
        openBlock.putInt(0, payloadLength, LITTLE_ENDIAN);
        openBlock.putInt(
                SnapshotFormat.CHECKSUM_OFFSET,
                SnapshotFormat.computeChecksum(checksum, openBlock, payloadLength),
                LITTLE_ENDIAN);
        sealedBlocks.add(openBlock);
        openBlock = acquireBlock();
        writeOffset = BLOCK_HEADER_LENGTH;
    }

    boolean hasSealedBlock() {
        return !sealedBlocks.isEmpty();
    }

    /** Copies from the oldest sealed block and returns the number of bytes copied. */
    int readBytes(MutableDirectBuffer target, int offset, int maxLength) {
        UnsafeBuffer block = sealedBlocks.getFirst();
        int blockLength = BLOCK_HEADER_LENGTH + block.getInt(0, LITTLE_ENDIAN);
        int length = Math.min(maxLength, blockLength - readOffset);
        target.putBytes(offset, block, readOffset, length);
        readOffset += length;
        if (readOffset == blockLength) {
            freeBlocks.push(sealedBlocks.removeFirst());
            readOffset = 0;
        }
        return length;
    }

    private UnsafeBuffer acquireBlock() {
        return freeBlocks.isEmpty() ? new UnsafeBuffer(new byte[MAX_BLOCK_LENGTH]) : freeBlocks.pop();
    }
}
