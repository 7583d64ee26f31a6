package com.rakestone.eventstore;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import org.agrona.BitUtil;
import org.agrona.collections.LongArrayList;

/**
 * The newest entries of the secondary index: a linear-probing table with one writer and any number of readers. A client
 * can choose IDs with similar hashes, so a slot depends on a random seed too. No result depends on that seed.
 */
final class Memtable {
    private static final int SLOTS_PER_CACHE_LINE = 4;

    private final long seed = ThreadLocalRandom.current().nextLong();
    private final int slotCount;
    /** Pairs of (hash, sequence). Sequence 0 marks an empty slot. */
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
        int slot = getHomeSlot(hash);
        while (getSequence(slot) != 0) {
            slot = BitUtil.next(slot, slotCount);
        }
        slots.setPlain(2 * slot, hash);
        slots.setRelease(2 * slot + 1, sequence);
        entryCount++;
        return true;
    }

    /** Adds the sequences of {@code hash}, in the order of their insertion. */
    void collectSequences(long hash, LongArrayList sequences) {
        int slot = getHomeSlot(hash);
        for (long sequence; (sequence = getSequence(slot)) != 0; slot = BitUtil.next(slot, slotCount)) {
            if (getHash(slot) == hash) {
                sequences.addLong(sequence);
            }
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
            if (getSequence(slot) != 0) {
                hashes[index++] = getHash(slot);
            }
        }
        return index;
    }

    private int getHomeSlot(long hash) {
        return IdHash.toBucket(IdHash.mixBits(hash ^ seed) & IdHash.MAX_VALUE, slotCount);
    }

    private long getHash(int slot) {
        return slots.getPlain(2 * slot);
    }

    private long getSequence(int slot) {
        return slots.getAcquire(2 * slot + 1);
    }
}
