package com.rakestone.legacy.v4.engine.table;

import org.agrona.UnsafeApi;

/**
 * A bit field of a row. A 64-bit column is signed, and narrower ones are unsigned. It is a record so that the JIT
 * compiler folds the services of a constant column into the access.
 *
 * <p>An access is one instruction, because the bounds are checked once per row: {@code rowOffset} must be a result of
 * {@link RowTable#getOffset} of the table that returned the array.
 *
 * @param digestFactor the weight of the column's value in the digest; it depends on the column's name only
 */
public record Column(int word, int shift, long mask, int digestFactor) {
    /** {@code wordIndex} counts from the start of a {@link BytesColumn}, and is 0 for any other column. */
    static int computeDigestFactor(int nameHash, int wordIndex) {
        return (int) Hashes.combineHash(nameHash * Hashes.MULTIPLIER, wordIndex) | 1;
    }

    public long get(long[] words, long rowOffset) {
        return (UnsafeApi.getLong(words, rowOffset + (long) word * Long.BYTES) >>> shift) & mask;
    }

    public int getInt(long[] words, long rowOffset) {
        return (int) get(words, rowOffset);
    }

    public boolean isSet(long[] words, long rowOffset) {
        return (UnsafeApi.getLong(words, rowOffset + (long) word * Long.BYTES) & (mask << shift)) != 0;
    }

    /** Returns the change of the column's digest term, for {@link RowTable#endWrite}. */
    public long set(long[] words, long rowOffset, long value) {
        long address = rowOffset + (long) word * Long.BYTES;
        long bits = UnsafeApi.getLong(words, address);
        long change = (value & mask) - ((bits >>> shift) & mask);
        UnsafeApi.putLong(words, address, bits + (change << shift));
        return change * digestFactor;
    }

    /** As {@link #set}. The sum must fit the column. */
    public long add(long[] words, long rowOffset, long increment) {
        long address = rowOffset + (long) word * Long.BYTES;
        UnsafeApi.putLong(words, address, UnsafeApi.getLong(words, address) + (increment << shift));
        return increment * digestFactor;
    }

    /** Overwrites the whole word that holds the column. */
    public void setWord(long[] words, long rowOffset, long bits) {
        UnsafeApi.putLong(words, rowOffset + (long) word * Long.BYTES, bits);
    }

    public long getDigestTerm(long[] words, long rowOffset) {
        return get(words, rowOffset) * digestFactor;
    }

    /** Returns a word in which only this column is set. */
    public long toBits(long value) {
        return (value & mask) << shift;
    }

    long extractValue(long bits) {
        return (bits >>> shift) & mask;
    }
}
