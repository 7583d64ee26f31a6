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

    static int computeChecksum(byte[] bytes, int startOffset, int endOffset) {
        // Each of four 16-bit lanes keeps its sum modulo 256, so that no carry reaches the next lane.
        long lanes = 0;
        int offset = startOffset;
        for (; offset + Long.BYTES <= endOffset; offset += Long.BYTES) {
            long word = LittleEndian.getLong(bytes, offset);
            lanes = (lanes + (word & EVEN_BYTES) + ((word >>> Byte.SIZE) & EVEN_BYTES)) & EVEN_BYTES;
        }
        int sum = (int) ((lanes * LANE_ADDER) >>> (Long.SIZE - Short.SIZE));
        for (; offset < endOffset; offset++) {
            sum += bytes[offset];
        }
        return sum & 0xFF;
    }
}
