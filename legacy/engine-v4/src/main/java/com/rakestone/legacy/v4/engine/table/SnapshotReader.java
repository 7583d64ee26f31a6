package com.rakestone.legacy.v4.engine.table;

import static com.rakestone.legacy.v4.engine.table.SnapshotFormat.BLOCK_HEADER_LENGTH;
import static com.rakestone.legacy.v4.engine.table.SnapshotFormat.MAX_BLOCK_LENGTH;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.rakestone.legacy.v4.protocol.LittleEndian;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.CRC32C;
import org.agrona.concurrent.UnsafeBuffer;

/** Reads the numbers of a snapshot. A block is verified before its first number is returned, and none is read ahead. */
final class SnapshotReader {
    private final InputStream input;
    private final CRC32C checksum = new CRC32C();

    /** Padded, so that a short number at the end of a block can be read as a whole word. */
    private final UnsafeBuffer block = new UnsafeBuffer(new byte[MAX_BLOCK_LENGTH + Long.BYTES]);

    private long blockPosition;
    private int blockLength;
    private int offset;

    SnapshotReader(InputStream input) {
        this.input = input;
    }

    long readNumber() throws IOException {
        if (offset == blockLength) {
            readBlock();
        }
        int length = block.byteArray()[offset++];
        if (length < 0 || length > Long.BYTES || offset + length > blockLength) {
            throw createError("invalid number length " + length);
        }
        long word = LittleEndian.getLong(block.byteArray(), offset);
        offset += length;
        return length == Long.BYTES ? word : word & ((1L << (length * Byte.SIZE)) - 1);
    }

    /** Reads a number that must be at least 0 and below {@code bound}. */
    int readIndex(String fieldName, int bound) throws IOException {
        long value = readNumber();
        if (value < 0 || value >= bound) {
            throw createError(fieldName + " " + value + " is not between 0 and " + (bound - 1));
        }
        return (int) value;
    }

    String readText() throws IOException {
        int length = readIndex("text length", SnapshotFormat.MAX_TEXT_LENGTH);
        byte[] bytes = new byte[length + Long.BYTES];
        for (int index = 0; index < length; index += Long.BYTES) {
            LittleEndian.putLong(bytes, index, readNumber());
        }
        return new String(bytes, 0, length, US_ASCII);
    }

    void expectNumber(String fieldName, long expected) throws IOException {
        long value = readNumber();
        if (value != expected) {
            throw createError(fieldName + " is " + value + ", expected " + expected);
        }
    }

    private void readBlock() throws IOException {
        blockPosition += blockLength;
        readFully(0, BLOCK_HEADER_LENGTH);
        int payloadLength = block.getInt(0, LITTLE_ENDIAN);
        if (payloadLength < 1 || payloadLength > MAX_BLOCK_LENGTH - BLOCK_HEADER_LENGTH) {
            throw createError("invalid payload length " + payloadLength);
        }
        readFully(BLOCK_HEADER_LENGTH, payloadLength);
        if (block.getInt(SnapshotFormat.CHECKSUM_OFFSET, LITTLE_ENDIAN)
                != SnapshotFormat.computeChecksum(checksum, block, payloadLength)) {
            throw createError("checksum mismatch");
        }
        offset = BLOCK_HEADER_LENGTH;
        blockLength = BLOCK_HEADER_LENGTH + payloadLength;
    }

    private void readFully(int blockOffset, int length) throws IOException {
        if (input.readNBytes(block.byteArray(), blockOffset, length) < length) {
            throw createError("unexpected end of input");
        }
    }

    IOException createError(String problem) {
        return new IOException("engine snapshot, block at byte " + blockPosition + ": " + problem);
    }
}
