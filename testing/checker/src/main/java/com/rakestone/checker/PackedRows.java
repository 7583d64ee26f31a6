package com.rakestone.checker;

import com.rakestone.protocol.VarintReader;
import com.rakestone.protocol.Varints;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * An append-only table of {@code long} columns, compressed so that hundreds of millions of rows fit in memory. A row
 * has a two-bit tag per column (zero, repeated or changed), then a zigzag varint for each changed column: the
 * difference from the column's last non-zero value. Chunks are self-contained, so tables concatenate without copying.
 */
final class PackedRows {
    private static final int TAG_REPEATED = 1;
    private static final int TAG_CHANGED = 2;
    private static final int MIN_CHUNK_CAPACITY = 256;
    private static final int MAX_CHUNK_CAPACITY = 32 * 1024;

    private final List<Chunk> chunks = new ArrayList<>();
    private final long[] lastValues;
    private final int tagsLength;
    private @Nullable Chunk openChunk;
    private long rowCount;
    private boolean isLastRead;

    PackedRows(int columnCount) {
        lastValues = new long[columnCount];
        tagsLength = (columnCount + 3) / 4;
    }

    long getRowCount() {
        return rowCount;
    }

    void addRow(long... values) {
        Chunk chunk = reserveRow();
        byte[] bytes = chunk.bytes;
        int offset = chunk.length + tagsLength;
        long tags = 0;
        for (int column = 0; column < lastValues.length; column++) {
            long value = values[column];
            if (value != 0) {
                long delta = value - lastValues[column];
                tags |= (long) (delta == 0 ? TAG_REPEATED : TAG_CHANGED) << (2 * column);
                if (delta != 0) {
                    offset = Varints.putSigned(bytes, offset, delta);
                    lastValues[column] = value;
                }
            }
        }
        for (int index = 0; index < tagsLength; index++) {
            bytes[chunk.length + index] = (byte) (tags >>> (8 * index));
        }
        chunk.length = offset;
        rowCount++;
    }

    /** Appends the rows of {@code other}, which must not be modified afterwards. */
    PackedRows addAll(PackedRows other) {
        chunks.addAll(other.chunks);
        rowCount += other.rowCount;
        openChunk = null;
        return this;
    }

    /** Makes the next cursor the last one: it frees each chunk after reading it. */
    void prepareLastRead() {
        isLastRead = true;
    }

    Cursor openCursor() {
        Cursor cursor = new Cursor();
        if (isLastRead) {
            chunks.clear();
        }
        return cursor;
    }

    private Chunk reserveRow() {
        Chunk chunk = openChunk;
        if (chunk == null || chunk.bytes.length - chunk.length < tagsLength + Varints.MAX_LENGTH * lastValues.length) {
            chunk = new Chunk(
                    chunk == null ? MIN_CHUNK_CAPACITY : Math.min(2 * chunk.bytes.length, MAX_CHUNK_CAPACITY));
            chunks.add(chunk);
            openChunk = chunk;
            Arrays.fill(lastValues, 0);
        }
        return chunk;
    }

    private static final class Chunk {
        final byte[] bytes;
        int length;

        Chunk(int capacity) {
            bytes = new byte[capacity];
        }
    }

    /** Reads the rows in order, and the columns of each row in order. */
    final class Cursor {
        private final long[] baseValues = new long[lastValues.length];
        private final Queue<Chunk> remainingChunks = new ArrayDeque<>(chunks);
        private Chunk chunk = new Chunk(0);
        private VarintReader reader = new VarintReader(chunk.bytes);
        private long tags;
        private int nextColumn;

        boolean advanceRow() {
            if (reader.getOffset() == chunk.length) {
                if (remainingChunks.isEmpty()) {
                    return false;
                }
                chunk = remainingChunks.remove();
                reader = new VarintReader(chunk.bytes);
                Arrays.fill(baseValues, 0);
            }
            tags = 0;
            for (int index = 0; index < tagsLength; index++) {
                tags |= (long) reader.readUnsignedByte() << (8 * index);
            }
            for (int column = 0; column < baseValues.length; column++) {
                if (getTag(column) == TAG_CHANGED) {
                    baseValues[column] += reader.readSigned();
                }
            }
            nextColumn = 0;
            return true;
        }

        long getValue(int column) {
            return getTag(column) == 0 ? 0 : baseValues[column];
        }

        long readLong() {
            return getValue(nextColumn++);
        }

        int readInt() {
            return (int) readLong();
        }

        private int getTag(int column) {
            return (int) (tags >>> (2 * column)) & 3;
        }
    }
}
