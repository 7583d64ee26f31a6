package com.rakestone.fixvenue;

import com.rakestone.protocol.LittleEndian;

/** Computes FIX's CheckSum, eight bytes at a time. */
final class Checksums {
    /** The length of the field, with its tag and separator. */
    static final int FIELD_LENGTH = "10=000|".length();

    static final int DIGIT_COUNT = 3;

    private static final long EVEN_BYTES = 0x00FF00FF00FF00FFL;
    private static final long LANE_ADDER = 0x0001000100010001L;

    private Checksums() {}

    /** It reads, but does not count, up to {@link FieldIndex#PADDING} bytes after {@code endOffset}. */
    static int computeChecksum(byte[] bytes, int startOffset, int endOffset) {
        int tailLength = (endOffset - startOffset) % Long.BYTES;
        int tailOffset = endOffset - tailLength;
        long lanes = addWord(0, LittleEndian.getLong(bytes, tailOffset) & ((1L << (Byte.SIZE * tailLength)) - 1));
        for (int offset = startOffset; offset != tailOffset; offset += Long.BYTES) {
            lanes = addWord(lanes, LittleEndian.getLong(bytes, offset));
        }
        return (int) ((lanes * LANE_ADDER) >>> (Long.SIZE - Short.SIZE)) & 0xFF;
    }

    /** Each of four 16-bit lanes keeps its sum modulo 256, so that no carry reaches the next lane. */
    private static long addWord(long lanes, long word) {
        return (lanes + ((word & EVEN_BYTES) + ((word >>> Byte.SIZE) & EVEN_BYTES))) & EVEN_BYTES;
    }
}
