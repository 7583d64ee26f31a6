package com.rakestone.engine.table;

/**
 * A bit field of a row. A 64-bit column is signed, and narrower ones are unsigned. It is a record so that the JIT
 * compiler folds the components of a constant column into the access.
 *
 * @param digestFactor the weight of the column's value in the digest; it depends on the column's name only
 */
public record Column(int word, int shift, long mask, int digestFactor) {
    /** {@code wordIndex} counts from the start of a {@link BytesColumn}, and is 0 for any other column. */
    static int computeDigestFactor(int nameHash, int wordIndex) {
        return (int) Hashes.combineHash(nameHash * Hashes.MULTIPLIER, wordIndex) | 1;
    }

    public long extractValue(long bits) {
        return (bits >>> shift) & mask;
    }

    /** Returns the column's term of the digest of a row whose word is {@code bits}. */
    public long computeDigestTerm(long bits) {
        return ((bits >>> shift) & mask) * digestFactor;
    }

    /** Returns a word in which only this column is set. */
    public long toBits(long value) {
        return (value & mask) << shift;
    }

    long insertValue(long bits, long value) {
        return (bits & ~(mask << shift)) | ((value & mask) << shift);
    }
}
