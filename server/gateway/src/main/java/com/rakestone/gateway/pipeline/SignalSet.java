package com.rakestone.gateway.pipeline;

import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntConsumer;

/**
 * Tells one thread which of up to 65,536 IDs other threads have work for. A second level of bits marks the words in use, so
 * an empty set costs its consumer two cache lines. See journal/session-threads.md.
 */
public final class SignalSet {
    private static final int WORD_COUNT = 1024;

    private final AtomicLongArray words = new AtomicLongArray(WORD_COUNT);
    private final AtomicLongArray usedWords = new AtomicLongArray(WORD_COUNT / Long.SIZE);

    /** Any thread may call it, after it has published the work. It does not wake the consumer. */
    public void addId(int id) {
        addIds(id / Long.SIZE, 1L << id);
    }

    /** As {@link #addId}, for each set bit of the IDs from {@code 64 * wordIndex} on. */
    public void addIds(int wordIndex, long bits) {
        if (setBits(words, wordIndex, bits) == 0) {
            setBits(usedWords, wordIndex / Long.SIZE, 1L << wordIndex);
        }
    }

    /** Removes the IDs, and passes them to {@code consumer} in ascending order. */
    public void drainIds(IntConsumer consumer) {
        for (int index = 0; index < usedWords.length(); index++) {
            long usedBits = usedWords.get(index) == 0 ? 0 : usedWords.getAndSet(index, 0);
            for (; usedBits != 0; usedBits &= usedBits - 1) {
                int wordIndex = index * Long.SIZE + Long.numberOfTrailingZeros(usedBits);
                for (long bits = words.getAndSet(wordIndex, 0); bits != 0; bits &= bits - 1) {
                    consumer.accept(wordIndex * Long.SIZE + Long.numberOfTrailingZeros(bits));
                }
            }
        }
    }

    /** Returns the word's previous value. */
    private static long setBits(AtomicLongArray array, int wordIndex, long bits) {
        return array.getAndAccumulate(wordIndex, bits, (word, newBits) -> word | newBits);
    }
}
