package com.rakestone.protocol;

/** Little-endian values without their high zero bytes, whose lengths are stored apart, so that no loop reads them. */
final class TrimmedValues {
    /** The width of a length code, which is a value's length - 1. */
    static final int LENGTH_BIT_COUNT = 3;

    private static final int LENGTH_MASK = (1 << LENGTH_BIT_COUNT) - 1;

    private TrimmedValues() {}

    /** Overwrites eight bytes, and returns the length code. */
    static int putValue(byte[] bytes, int offset, long value) {
        LittleEndian.putLong(bytes, offset, value);
        return (Long.SIZE - 1 - Long.numberOfLeadingZeros(value | 1)) / Byte.SIZE;
    }

    /** Ignores the higher bits of {@code lengthCode}. */
    static int getLength(int lengthCode) {
        return (lengthCode & LENGTH_MASK) + 1;
    }

    /** Loads the eight bytes before {@code endOffset}, which must all be in the array. */
    static long getValue(byte[] bytes, int endOffset, int length) {
        return LittleEndian.getLong(bytes, endOffset - Long.BYTES) >>> (Long.SIZE - length * Byte.SIZE);
    }
}
