package com.rakestone.protocol;

/**
 * LEB128 variable-length integers, which {@link VarintReader} reads. Signed values are zigzag-encoded first. The event
 * files and the venue ledger store this encoding, so it must not change.
 */
public final class Varints {
    public static final int MAX_LENGTH = 10;

    private Varints() {}

    /** Writes {@code value} at {@code startOffset} and returns the offset after it. */
    public static int putUnsigned(byte[] bytes, int startOffset, long value) {
        int offset = startOffset;
        long bits = value;
        while ((bits & ~0x7FL) != 0) {
            bytes[offset++] = (byte) (bits | 0x80);
            bits >>>= 7;
        }
        bytes[offset] = (byte) bits;
        return offset + 1;
    }

    /** As {@link #putUnsigned}, but a small negative {@code value} is short too. */
    public static int putSigned(byte[] bytes, int startOffset, long value) {
        return putUnsigned(bytes, startOffset, (value << 1) ^ (value >> 63));
    }

    public static long decodeZigzag(long bits) {
        return (bits >>> 1) ^ -(bits & 1);
    }

    /** Returns the number of bytes that {@link #putSigned} writes. */
    public static int getSignedLength(long value) {
        long zigzag = (value << 1) ^ (value >> (Long.SIZE - 1));
        return (Long.SIZE - 1 - Long.numberOfLeadingZeros(zigzag | 1)) / 7 + 1;
    }
}
