package com.rakestone.eventstore;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import org.agrona.BitUtil;
import org.agrona.collections.LongArrayList;

/**
 * The newest entries of the secondary index: a linear-probing table with one writer and any number of readers. A client
 * can choose IDs with similar hashes, so a slot depends on a random seed too. No result depends on that seed.
 *
 * <p>One order can have thousands of entries, which in adjacent slots would make each insertion probe them all. So only
 * the first entry of a hash is near its home slot. It starts a list of the others, newest first.
 */
final class Memtable {
    private static final int SLOTS_PER_CACHE_LINE = 4;

    private static final int SEQUENCE_BIT_COUNT = 40;
    private static final long SEQUENCE_MASK = (1L << SEQUENCE_BIT_COUNT) - 1;

    /** A link is a slot plus one, in the bits above a sequence. */
    static final int MAX_SLOT_COUNT = (1 << (Long.SIZE - SEQUENCE_BIT_COUNT)) - 1;

    private final long seed = ThreadLocalRandom.current().nextLong();
    private final int slotCount;
    /** Pairs of (hash, link and sequence). A second value of 0 marks an empty slot. */
    private final AtomicLongArray slots;

    private int entryCount;

    Memtable(int slotCount) {
        this.slotCount = slotCount;
        slots = new AtomicLongArray(2 * slotCount);
    }

    static int getMaxEntryCount(int slotCount) {
        return slotCount - slotCount / 4;
    }

    /** Adds an entry. Returns false if the table is full. */
    boolean tryAddEntry(long hash, long sequence) {
        if (entryCount == getMaxEntryCount(slotCount)) {
            return false;
        }
        int firstSlot = findFirstSlot(hash);
        long firstValue = getValue(firstSlot);
        if (firstValue == 0) {
            putEntry(firstSlot, hash, sequence);
        } else {
            int slot = getHomeSlot(hash + sequence);
            while (getValue(slot) != 0) {
                slot = BitUtil.next(slot, slotCount);
            }
            putEntry(slot, hash, (firstValue & ~SEQUENCE_MASK) | sequence);
            slots.setRelease(2 * firstSlot + 1, ((slot + 1L) << SEQUENCE_BIT_COUNT) | (firstValue & SEQUENCE_MASK));
        }
        entryCount++;
        return true;
    }

    /** Adds the sequences of {@code hash}, in the order of their insertion. */
    void collectSequences(long hash, LongArrayList sequences) {
        int startIndex = sequences.size();
        int slot = findFirstSlot(hash);
        for (long value;
                slot >= 0 && (value = getValue(slot)) != 0 && getHash(slot) == hash;
                slot = (int) (value >>> SEQUENCE_BIT_COUNT) - 1) {
            sequences.addLong(value & SEQUENCE_MASK);
        }
        for (int low = startIndex + 1, high = sequences.size() - 1; low < high; low++, high--) {
            sequences.setLong(low, sequences.setLong(high, sequences.getLong(low)));
        }
    }

    /** Loads the home slot of {@code hash} and the next cache line, which a probe often reaches. */
    long prefetchSlot(long hash) {
        int slot = getHomeSlot(hash);
        return getHash(slot) + getHash(Math.min(slot + SLOTS_PER_CACHE_LINE, slotCount - 1));
    }

    int getEntryCount() {
        return entryCount;
    }

    int getSlotCount() {
        return slotCount;
    }

    /** Empties the table. A concurrent reader finds any subset of the entries. */
    void clear() {
        if (entryCount > 0) {
            for (int slot = 0; slot < slotCount; slot++) {
                slots.setPlain(2 * slot + 1, 0);
            }
            entryCount = 0;
        }
    }

    /** Copies the hashes in a range of slots to {@code hashes} from {@code startIndex}, and returns the end index. */
    int copyHashes(int startSlot, int endSlot, long[] hashes, int startIndex) {
        int index = startIndex;
        for (int slot = startSlot; slot < endSlot; slot++) {
            if (getValue(slot) != 0) {
                hashes[index++] = getHash(slot);
            }
        }
        return index;
    }

    /** Returns the slot of the first entry of {@code hash}, or the empty slot that it would get. */
    private int findFirstSlot(long hash) {
        int slot = getHomeSlot(hash);
        while (getValue(slot) != 0 && getHash(slot) != hash) {
            slot = BitUtil.next(slot, slotCount);
        }
        return slot;
    }

    private void putEntry(int slot, long hash, long value) {
        slots.setPlain(2 * slot, hash);
        slots.setRelease(2 * slot + 1, value);
    }

    private int getHomeSlot(long hash) {
        return IdHash.toBucket(IdHash.mixBits(hash ^ seed) & IdHash.MAX_VALUE, slotCount);
    }

    private long getHash(int slot) {
        return slots.getPlain(2 * slot);
    }

    private long getValue(int slot) {
        return slots.getAcquire(2 * slot + 1);
    }
}
