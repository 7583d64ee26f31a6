package com.rakestone.eventstore;

import java.util.concurrent.atomic.AtomicLongArray;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;

/**
 * The newest entries of the secondary index: a linear-probing table with one writer and any number of readers. Slots
 * follow the order of hashes and probing does not wrap around, so the table is sorted except within each cluster.
 */
final class Memtable {
    private static final int MAX_OVERFLOW_SLOT_COUNT = 256;
    private static final int SLOTS_PER_CACHE_LINE = 4;

    private final int homeSlotCount;
    private final int slotCount;

    /** Pairs of (hash, sequence). Sequence 0 marks an empty slot. The last slot stays empty and ends every probe. */
    private final AtomicLongArray slots;

    private int entryCount;

    Memtable(int homeSlotCount) {
        this.homeSlotCount = homeSlotCount;
        slotCount = homeSlotCount + Math.min(homeSlotCount / 4, MAX_OVERFLOW_SLOT_COUNT);
        slots = new AtomicLongArray(2 * slotCount);
    }

    /** Adds an entry. Returns false if the table is full. */
    boolean tryAddEntry(long hash, long sequence) {
        int slot = IdHash.toBucket(hash, homeSlotCount);
        while (getSequence(slot) != 0) {
            slot++;
        }
        if (slot == slotCount - 1 || entryCount == homeSlotCount - homeSlotCount / 4) {
            return false;
        }
        slots.setPlain(2 * slot, hash);
        slots.setRelease(2 * slot + 1, sequence);
        entryCount++;
        return true;
    }

    void collectSequences(long hash, LongArrayList sequences) {
        for (int slot = IdHash.toBucket(hash, homeSlotCount); getSequence(slot) != 0; slot++) {
            if (getHash(slot) == hash) {
                sequences.addLong(getSequence(slot));
            }
        }
    }

    /** Loads the home slot of {@code hash} and the next cache line, which a probe often reaches. */
    long prefetchSlot(long hash) {
        int slot = IdHash.toBucket(hash, homeSlotCount);
        return getHash(slot) + getHash(Math.min(slot + SLOTS_PER_CACHE_LINE, slotCount - 1));
    }

    int getEntryCount() {
        return entryCount;
    }

    /** Empties a table that no other thread can reach. */
    void clear() {
        for (int i = 0; i < slots.length(); i++) {
            slots.setPlain(i, 0);
        }
        entryCount = 0;
    }

    /** Returns a cursor over a table that no longer changes. */
    IndexCursor openCursor() {
        return new SortingCursor();
    }

    private long getHash(int slot) {
        return slots.getPlain(2 * slot);
    }

    private long getSequence(int slot) {
        return slots.getAcquire(2 * slot + 1);
    }

    /** Insertion-sorts the slot numbers of one cluster at a time; readers still probe the slots themselves. */
    private final class SortingCursor extends IndexCursor {
        private final IntArrayList cluster = new IntArrayList();
        private int clusterIndex;
        private int nextSlot;

        @Override
        boolean advance() {
            if (clusterIndex == cluster.size() && !sortNextCluster()) {
                return false;
            }
            int slot = cluster.getInt(clusterIndex++);
            hash = getHash(slot);
            sequence = getSequence(slot);
            return true;
        }

        private boolean sortNextCluster() {
            cluster.clear();
            clusterIndex = 0;
            while (nextSlot < slotCount - 1 && getSequence(nextSlot) == 0) {
                nextSlot++;
            }
            for (; getSequence(nextSlot) != 0; nextSlot++) {
                int index = cluster.size();
                while (index > 0 && getHash(cluster.getInt(index - 1)) > getHash(nextSlot)) {
                    index--;
                }
                cluster.addInt(index, nextSlot);
            }
            return !cluster.isEmpty();
        }
    }
}
