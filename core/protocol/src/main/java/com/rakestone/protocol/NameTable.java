package com.rakestone.protocol;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Assigns dense IDs, from 0, to {@linkplain Names names}, and finds an encoded name without allocating. A table that is
 * no longer modified, such as a {@link #copy}, may be read by any number of threads.
 */
public final class NameTable {
    private static final int WORD_COUNT = Names.LENGTH / Long.BYTES;
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private long[] words = new long[8 * WORD_COUNT];
    private long[] longHashes = new long[8];

    /** Open addressing with linear probing. A slot holds ID + 1, or 0 if it is empty. */
    private int[] slots = new int[16];

    private int size;

    public int size() {
        return size;
    }

    /** Returns the ID of the encoded name. For an absent name the result is negative: {@code ~}{@link #getHash}. */
    public int findId(DirectBuffer buffer, int offset) {
        return findId(
                buffer.getLong(offset, LITTLE_ENDIAN),
                buffer.getLong(offset + Long.BYTES, LITTLE_ENDIAN),
                buffer.getLong(offset + 2 * Long.BYTES, LITTLE_ENDIAN));
    }

    /** As {@link #findId(DirectBuffer, int)}. */
    public int findId(byte[] bytes, int offset) {
        return findId(
                LittleEndian.getLong(bytes, offset),
                LittleEndian.getLong(bytes, offset + Long.BYTES),
                LittleEndian.getLong(bytes, offset + 2 * Long.BYTES));
    }

    private int findId(long first, long second, long third) {
        int hash = computeHash(first, second, third);
        int mask = slots.length - 1;
        for (int slot = hash & mask; slots[slot] != 0; slot = (slot + 1) & mask) {
            int id = slots[slot] - 1;
            int base = id * WORD_COUNT;
            if (words[base] == first && words[base + 1] == second && words[base + 2] == third) {
                return id;
            }
        }
        return ~hash;
    }

    /** As {@link #findId(DirectBuffer, int)}, for a valid name. Allocates. */
    public int findId(String name) {
        return findId(encodeName(name), 0);
    }

    /** Returns the ID of the encoded name, and assigns the next ID if it is absent. */
    public int intern(DirectBuffer buffer, int offset) {
        int id = findId(buffer, offset);
        if (id >= 0) {
            return id;
        }
        if (size * WORD_COUNT == words.length) {
            doubleCapacity();
        }
        for (int word = 0; word < WORD_COUNT; word++) {
            words[size * WORD_COUNT + word] = buffer.getLong(offset + word * Long.BYTES, LITTLE_ENDIAN);
        }
        longHashes[size] = computeLongHash(buffer, offset);
        insertSlot(size);
        return size++;
    }

    /** As {@link #intern(DirectBuffer, int)}, for a valid name. Allocates. */
    public int intern(String name) {
        return intern(encodeName(name), 0);
    }

    /** Returns a non-negative hash of the name. It is stored in the journal, so the function must not change. */
    public int getHash(int id) {
        int base = id * WORD_COUNT;
        return computeHash(words[base], words[base + 1], words[base + 2]);
    }

    /** Returns what {@link #getHash} would for an encoded name. */
    public static int computeHash(DirectBuffer buffer, int offset) {
        return computeHash(
                buffer.getLong(offset, LITTLE_ENDIAN),
                buffer.getLong(offset + Long.BYTES, LITTLE_ENDIAN),
                buffer.getLong(offset + 2 * Long.BYTES, LITTLE_ENDIAN));
    }

    /** Returns {@link #computeLongHash} of the name. */
    public long getLongHash(int id) {
        return longHashes[id];
    }

    /** Returns a 64-bit hash of an encoded name. Stored fingerprints depend on it, so it must not change. */
    public static long computeLongHash(DirectBuffer buffer, int offset) {
        long hash = 0;
        for (int word = 0; word < WORD_COUNT; word++) {
            // After only one round, a difference in the next word could cancel one in this word too often.
            hash = mixBits(mixBits(hash + buffer.getLong(offset + word * Long.BYTES, LITTLE_ENDIAN)));
        }
        return hash;
    }

    /** Writes the encoded name at {@code offset}. */
    public void putName(int id, MutableDirectBuffer buffer, int offset) {
        for (int word = 0; word < WORD_COUNT; word++) {
            buffer.putLong(offset + word * Long.BYTES, words[id * WORD_COUNT + word], LITTLE_ENDIAN);
        }
    }

    /** As {@link #putName(int, MutableDirectBuffer, int)}. */
    public void putName(int id, byte[] bytes, int offset) {
        for (int word = 0; word < WORD_COUNT; word++) {
            LittleEndian.putLong(bytes, offset + word * Long.BYTES, words[id * WORD_COUNT + word]);
        }
    }

    public String getName(int id) {
        byte[] bytes = new byte[Names.LENGTH];
        putName(id, new UnsafeBuffer(bytes), 0);
        int length = 0;
        while (length < bytes.length && bytes[length] != 0) {
            length++;
        }
        return new String(bytes, 0, length, US_ASCII);
    }

    /** As {@link #getName}, but returns an empty string for an ID that is not assigned. */
    public String getNameOrEmpty(int id) {
        return id >= 0 && id < size ? getName(id) : "";
    }

    /** As {@link #copy}, for a copy that nobody modifies. It shares the names, to which this table only appends. */
    public NameTable copyReadOnly() {
        NameTable copy = new NameTable();
        copy.words = words;
        copy.longHashes = longHashes;
        copy.slots = slots.clone();
        copy.size = size;
        return copy;
    }

    public NameTable copy() {
        NameTable copy = new NameTable();
        copy.words = words.clone();
        copy.longHashes = longHashes.clone();
        copy.slots = slots.clone();
        copy.size = size;
        return copy;
    }

    private void doubleCapacity() {
        words = Arrays.copyOf(words, words.length * 2);
        longHashes = Arrays.copyOf(longHashes, longHashes.length * 2);
        slots = new int[slots.length * 2];
        for (int id = 0; id < size; id++) {
            insertSlot(id);
        }
    }

    private void insertSlot(int id) {
        int mask = slots.length - 1;
        int slot = getHash(id) & mask;
        while (slots[slot] != 0) {
            slot = (slot + 1) & mask;
        }
        slots[slot] = id + 1;
    }

    private static DirectBuffer encodeName(String name) {
        Names.requireValid("name", name);
        return new UnsafeBuffer(Arrays.copyOf(name.getBytes(US_ASCII), Names.LENGTH));
    }

    private static int computeHash(long first, long second, long third) {
        return (int) (mixBits(mixBits(mixBits(first) + second) + third) >>> 33);
    }

    private static long mixBits(long value) {
        long product = (value ^ (value >>> 32)) * HASH_MULTIPLIER;
        return product ^ (product >>> 29);
    }
}
