package com.rakestone.gateway.pipeline;

import java.util.ArrayDeque;
import java.util.Deque;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A FIFO queue of records for one thread. It grows and shrinks by whole blocks, so that a burst takes only its own
 * size in heap, and only until it is consumed. One block is kept for reuse.
 */
public final class RecordBacklog {
    /** Receives records. */
    @FunctionalInterface
    public interface Handler {
        /** Returns false to leave the record in the backlog. */
        boolean onRecord(DirectBuffer buffer, int offset, int length);
    }

    private static final int HEADER_LENGTH = Integer.BYTES;

    private final int blockCapacity;
    /** Each block has an unconsumed record. */
    private final Deque<Block> blocks = new ArrayDeque<>();

    private @Nullable Block spareBlock;

    /** A record and its 4-byte header must fit {@code blockCapacity}. */
    public RecordBacklog(int blockCapacity) {
        this.blockCapacity = blockCapacity;
    }

    public boolean isEmpty() {
        return blocks.isEmpty();
    }

    public long getAllocatedBytes() {
        return (long) blocks.size() * blockCapacity;
    }

    public void appendRecord(DirectBuffer buffer, int offset, int length) {
        if (isEmpty() || blocks.getLast().writeOffset + HEADER_LENGTH + length > blockCapacity) {
            blocks.add(spareBlock == null ? new Block(blockCapacity) : spareBlock);
            spareBlock = null;
        }
        Block block = blocks.getLast();
        block.buffer.putInt(block.writeOffset, length);
        block.buffer.putBytes(block.writeOffset + HEADER_LENGTH, buffer, offset, length);
        block.writeOffset += HEADER_LENGTH + length;
    }

    /** Removes records in order until {@code handler} refuses one or the first block is empty. */
    public void consumeRecords(Handler handler) {
        Block block = blocks.peekFirst();
        if (block != null && block.consumeAll(handler)) {
            spareBlock = blocks.removeFirst();
        }
    }

    public void clear() {
        blocks.clear();
    }

    private static final class Block {
        final UnsafeBuffer buffer;
        int writeOffset;
        private int readOffset;

        Block(int capacity) {
            buffer = new UnsafeBuffer(new byte[capacity]);
        }

        /** Returns whether the block is now empty. */
        boolean consumeAll(Handler handler) {
            while (readOffset < writeOffset) {
                int length = buffer.getInt(readOffset);
                if (!handler.onRecord(buffer, readOffset + HEADER_LENGTH, length)) {
                    return false;
                }
                readOffset += HEADER_LENGTH + length;
            }
            readOffset = 0;
            writeOffset = 0;
            return true;
        }
    }
}
