package com.rakestone.acceptor;

import java.lang.ref.Cleaner;
import java.util.ArrayList;
import java.util.List;
import org.agrona.UnsafeApi;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Append-only native memory for one trading day, which no garbage collection copies. An address counts words, and 0 is none.
 * It is not in direct buffers, because at their JVM-wide limit the gateway's other stages would fail too.
 */
final class Arena {
    static final int NONE = 0;

    private static final int CHUNK_SHIFT = 15;
    private static final int WORDS_PER_CHUNK = 1 << CHUNK_SHIFT;

    private static final int CHUNK_LENGTH = WORDS_PER_CHUNK * Long.BYTES;
    private static final Cleaner CLEANER = Cleaner.create();

    private final List<UnsafeBuffer> chunks = new ArrayList<>();
    private int endAddress = 1;

    /** Returns the address of {@code length} zero bytes. */
    int allocate(int length) {
        int wordCount = (length + Long.BYTES - 1) / Long.BYTES;
        int freeCount = WORDS_PER_CHUNK - endAddress % WORDS_PER_CHUNK;
        int address = wordCount <= freeCount ? endAddress : Math.addExact(endAddress, freeCount);
        endAddress = Math.addExact(address, wordCount);
        if (address >>> CHUNK_SHIFT == chunks.size()) {
            long memory = UnsafeApi.allocateMemory(CHUNK_LENGTH);
            CLEANER.register(this, () -> UnsafeApi.freeMemory(memory));
            chunks.add(new UnsafeBuffer(memory, CHUNK_LENGTH));
        }
        getChunk(address).setMemory(getOffset(address), wordCount * Long.BYTES, (byte) 0);
        return address;
    }

    /** Returns the address for {@link #loadBytes}. */
    int storeBytes(byte[] bytes, int length) {
        int address = allocate(Short.BYTES + length);
        getChunk(address).putShort(getOffset(address), (short) length);
        getChunk(address).putBytes(getOffset(address) + Short.BYTES, bytes, 0, length);
        return address;
    }

    /** Returns the length. */
    int loadBytes(int address, byte[] target) {
        int length = getChunk(address).getShort(getOffset(address));
        getChunk(address).getBytes(getOffset(address) + Short.BYTES, target, 0, length);
        return length;
    }

    int getInt(int address, int fieldOffset) {
        return getChunk(address).getInt(getOffset(address) + fieldOffset);
    }

    void putInt(int address, int fieldOffset, int value) {
        getChunk(address).putInt(getOffset(address) + fieldOffset, value);
    }

    long getLong(int address, int fieldOffset) {
        return getChunk(address).getLong(getOffset(address) + fieldOffset);
    }

    void putLong(int address, int fieldOffset, long value) {
        getChunk(address).putLong(getOffset(address) + fieldOffset, value);
    }

    long getUsedBytes() {
        return (long) endAddress * Long.BYTES;
    }

    /** Keeps the memory for the next day. */
    void clear() {
        endAddress = 1;
    }

    private UnsafeBuffer getChunk(int address) {
        return chunks.get(address >>> CHUNK_SHIFT);
    }

    private static int getOffset(int address) {
        return (address & (WORDS_PER_CHUNK - 1)) * Long.BYTES;
    }
}
