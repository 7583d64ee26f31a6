package com.rakestone.eventstore;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** Sorts the hashes of a memtable that no longer changes, in steps whose cost does not depend on the hashes. */
final class MemtableSorter {
    private static final int SLOTS_PER_STEP = 1 << 17;

    private final Memtable memtable;
    private final long[] hashes;
    private final List<IndexCursor> sortedParts = new ArrayList<>();
    private int nextSlot;
    private int hashCount;

    /** {@code hashes} is borrowed until the cursor has ended, and needs an element for each entry. */
    MemtableSorter(Memtable memtable, long[] hashes) {
        this.memtable = memtable;
        this.hashes = hashes;
    }

    /** Sorts one part. Returns a cursor over all entries after the last part, and null before. */
    @Nullable
    IndexCursor runStep() {
        int startSlot = nextSlot;
        int startIndex = hashCount;
        nextSlot = Math.min(memtable.getSlotCount(), startSlot + SLOTS_PER_STEP);
        hashCount = memtable.copyHashes(startSlot, nextSlot, hashes, startIndex);
        Arrays.sort(hashes, startIndex, hashCount);
        sortedParts.add(new HashCursor(startIndex, hashCount));
        return nextSlot < memtable.getSlotCount() ? null : new EntryCursor(new MergingCursor(sortedParts));
    }

    /** Iterates over a range of {@link #hashes}, without sequences. */
    private final class HashCursor extends IndexCursor {
        private final int endIndex;
        private int index;

        HashCursor(int startIndex, int endIndex) {
            index = startIndex;
            this.endIndex = endIndex;
        }

        @Override
        boolean advance() {
            if (index == endIndex) {
                return false;
            }
            hash = hashes[index++];
            return true;
        }
    }

    /** Adds the sequences. Equal hashes get theirs in the order of insertion, so every replica writes the same run. */
    private final class EntryCursor extends IndexCursor {
        private final IndexCursor sortedHashes;
        private final LongArrayList sequences = new LongArrayList();
        private int sequenceIndex;

        EntryCursor(IndexCursor sortedHashes) {
            this.sortedHashes = sortedHashes;
        }

        @Override
        boolean advance() {
            if (!sortedHashes.advance()) {
                return false;
            }
            if (sequenceIndex == sequences.size()) {
                hash = sortedHashes.hash;
                sequences.clear();
                sequenceIndex = 0;
                memtable.collectSequences(hash, sequences);
            }
            sequence = sequences.getLong(sequenceIndex++);
            return true;
        }
    }
}
