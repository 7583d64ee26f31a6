package com.rakestone.eventstore;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * A fixed-size Bloom filter of every hash added to the secondary index since the store was opened or the day began. It
 * rules out a new ID with one cache miss instead of one for each run. As it fills, more lookups go on to the runs. The
 * event stage writes; any thread may read. See journal/order-id-index.md.
 */
final class SummaryFilter {
    /** All in one word. With six hashes per word, about 1.4% of new IDs are false positives. */
    private static final int BITS_PER_HASH = 5;

    private volatile AtomicLongArray words;
    private boolean hasEntries;

    SummaryFilter(int wordCount) {
        words = new AtomicLongArray(wordCount);
    }

    void addHash(long hash) {
        AtomicLongArray current = words;
        int index = IdHash.toBucket(hash, current.length());
        current.setRelease(index, current.getPlain(index) | getBits(hash));
        // A store for each hash would take this cache line from the readers.
        if (!hasEntries) {
            hasEntries = true;
        }
    }

    boolean mayContain(long hash) {
        return (getBits(hash) & ~loadWord(hash)) == 0;
    }

    long loadWord(long hash) {
        AtomicLongArray current = words;
        return current.getAcquire(IdHash.toBucket(hash, current.length()));
    }

    /** Leaves a filter that rules out no hash. */
    void releaseMemory() {
        words = new AtomicLongArray(new long[] {-1});
    }

    void clear() {
        if (hasEntries) {
            hasEntries = false;
            AtomicLongArray current = words;
            for (int index = 0; index < current.length(); index++) {
                current.setPlain(index, 0);
            }
        }
    }

    /** Uses the low bits of {@code hash}, because its high bits select the word. */
    private static long getBits(long hash) {
        long bits = 0;
        for (int i = 0; i < BITS_PER_HASH; i++) {
            // A shift uses the low six bits of its distance.
            bits |= 1L << (hash >>> (6 * i));
        }
        return bits;
    }
}
