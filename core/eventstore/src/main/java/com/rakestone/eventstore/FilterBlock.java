package com.rakestone.eventstore;

import com.rakestone.protocol.LittleEndian;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.agrona.DirectBuffer;

/**
 * One block of a blocked Bloom filter: a cache line of seven data words and a check word. A hash sets two bits in each
 * data word. The check word is verified on every probe, because a flipped bit could make a used ID look new.
 *
 * <p>The check word is XORed with the index of the block's first entry in the run and a 32-bit hash of that index, so
 * that a search starts at the right page. A run of version 1 has no such index. Both halves of that hash are XORed with the
 * group's {@link OwnerTags tag}, so that a reader without the tag can still verify the block.
 *
 * <p>An instance holds the bits of the hashes added to it: a whole block when writing, one hash when probing.
 */
final class FilterBlock {
    static final int LENGTH = 64;

    /** Gives about two false positives in 100,000 probes. Each one costs a disk read. */
    static final int MEAN_ENTRY_COUNT = 16;

    /** The results of {@link #findFirstEntry} that are no index. */
    static final int ABSENT = -2;

    static final int UNKNOWN_INDEX = -1;

    private static final int WORD_COUNT = 7;

    private final long[] words = new long[WORD_COUNT];
    private final byte[] storedBlock = new byte[LENGTH];
    private short storedTag;

    void clear() {
        Arrays.fill(words, 0);
    }

    void addHash(long hash) {
        long firstBits = IdHash.mixBits(hash);
        long secondBits = IdHash.mixBits(~hash);
        for (int i = 0; i < WORD_COUNT; i++) {
            // A shift uses the low six bits of its distance.
            words[i] |= (1L << (firstBits >>> (6 * i))) | (1L << (secondBits >>> (6 * i)));
        }
    }

    /** Appends this block to {@code target}, which is little-endian. */
    void writeTo(ByteBuffer target, int blockIndex, int firstEntryIndex, short ownerTag) {
        long checkWord = ~blockIndex;
        for (long word : words) {
            target.putLong(word);
            checkWord = updateCheckWord(checkWord, word);
        }
        target.putLong(checkWord ^ encodeEntryIndex(firstEntryIndex, ownerTag));
    }

    /**
     * Verifies the block at {@code offset}, and returns the index of its first entry or {@link #UNKNOWN_INDEX}. Returns
     * {@link #ABSENT} if it lacks a bit of this block.
     */
    int findFirstEntry(DirectBuffer filter, int offset, int blockIndex, String fileName) {
        filter.getBytes(offset, storedBlock);
        long checkWord = ~blockIndex;
        long missingBits = 0;
        for (int i = 0; i < WORD_COUNT; i++) {
            long word = LittleEndian.getLong(storedBlock, i * Long.BYTES);
            missingBits |= words[i] & ~word;
            checkWord = updateCheckWord(checkWord, word);
        }
        long encodedIndex = checkWord ^ LittleEndian.getLong(storedBlock, WORD_COUNT * Long.BYTES);
        int entryIndex = (int) encodedIndex - 1;
        storedTag = (short) ((encodedIndex ^ encodeEntryIndex(entryIndex, OwnerTags.NONE)) >>> Integer.SIZE);
        if (encodedIndex != encodeEntryIndex(entryIndex, storedTag)) {
            throw new EventStoreCorruptedException(fileName, offset, "filter check word mismatch");
        }
        return missingBits == 0 ? entryIndex : ABSENT;
    }

    /** Returns the tag of the block that {@link #findFirstEntry} has read last. */
    short getStoredTag() {
        return storedTag;
    }

    /** Returns 0 for {@link #UNKNOWN_INDEX} without a tag. */
    private static long encodeEntryIndex(int entryIndex, short ownerTag) {
        long entryNumber = Integer.toUnsignedLong(entryIndex + 1);
        return ((IdHash.mixBits(entryNumber) ^ Short.toUnsignedLong(ownerTag) * 0x1_0001) << Integer.SIZE)
                | entryNumber;
    }

    /** A bijection in each argument, so any change within one word changes the final check word. */
    private static long updateCheckWord(long checkWord, long word) {
        return Long.rotateLeft(checkWord * 0x9E3779B97F4A7C15L, 29) ^ word;
    }
}
