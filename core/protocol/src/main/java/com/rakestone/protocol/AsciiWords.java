package com.rakestone.protocol;

/** Branch-free operations on eight ASCII characters in a {@code long}, whose lowest byte is the first character. */
public final class AsciiWords {
    /** A byte times this constant is a word of eight such bytes. */
    public static final long ONES = 0x0101_0101_0101_0101L;

    public static final long HIGH_BITS = ONES << 7;
    public static final long ZERO_DIGITS = ONES * '0';
    public static final long EVEN_BYTES = 0x00FF_00FF_00FF_00FFL;
    public static final long EVEN_SHORTS = 0x0000_FFFF_0000_FFFFL;

    /** The least number with nine digits. */
    public static final int DIGITS_LIMIT = 100_000_000;

    private AsciiWords() {}

    /** Returns up to eight characters of {@code text}, padded with NUL. A character above 0x7F stays above it. */
    public static long packText(CharSequence text, int startIndex) {
        long word = 0;
        for (int index = Math.min(text.length(), startIndex + Long.BYTES) - 1; index >= startIndex; index--) {
            word = word << Byte.SIZE | Math.min(0xFF, text.charAt(index));
        }
        return word;
    }

    /** Returns the length of a text that is padded with NUL. */
    public static int getLength(long word) {
        return Long.BYTES - (Long.numberOfLeadingZeros(word) >>> 3);
    }

    /** Returns 0xFF in the first {@code length} bytes, of which there are 0 to 8. */
    public static long createMask(int length) {
        // Java takes a shift distance modulo 64.
        return ~(-1L << (4 * length) << (4 * length));
    }

    /** Returns 0x80 in each byte that is from {@code min} to {@code max}, which must be ASCII. */
    public static long findBytesInRange(long word, int min, int max) {
        long lowBits = word & ~HIGH_BITS;
        return (lowBits + ONES * (0x80 - min)) & ~((lowBits + ONES * (0x7F - max)) | word) & HIGH_BITS;
    }

    /** Returns 0x80 in each byte that equals {@code value}. */
    public static long findBytes(long word, int value) {
        long difference = word ^ (ONES * value);
        return ~(((difference & ~HIGH_BITS) + ~HIGH_BITS) | difference) & HIGH_BITS;
    }

    /** Replaces each byte that is not printable ASCII with a question mark. */
    public static long replaceUnprintableBytes(long word) {
        long printableMask = (findBytesInRange(word, ' ', '~') >>> 7) * 0xFF;
        return (word & printableMask) | ((ONES * '?') & ~printableMask);
    }

    /** Returns the number of decimal digits at the start of {@code word}. */
    public static int countDigits(long word) {
        // A carry leaves only a byte that is no digit, so it cannot hide the first such byte.
        long values = word ^ ZERO_DIGITS;
        return Long.numberOfTrailingZeros((values | (values + ONES * 6)) & ~(ONES * 0x0F)) >>> 3;
    }

    /** Returns the value of the first {@code length} bytes, which are 0 to 8 decimal digits. */
    public static int parseDigits(long word, int length) {
        int halfShift = 4 * (Long.BYTES - length);
        long digits = (word << halfShift << halfShift) & (ONES * 0x0F);
        long pairs = ((digits * (10 << 8 | 1)) >>> 8) & EVEN_BYTES;
        long halves = ((pairs * (100 << 16 | 1)) >>> 16) & EVEN_SHORTS;
        return (int) ((halves * (10_000L << 32 | 1)) >>> 32);
    }

    /** Returns the eight decimal digits of a {@code value} from 0 to below {@link #DIGITS_LIMIT}. */
    public static long formatDigits(int value) {
        long halves = value / 10_000 | (long) (value % 10_000) << 32;
        // These multiplications divide each lane by 100 and by 10, exactly for values below 10,000 and 100.
        long highPairs = ((halves * 5243) >>> 19) & 0x7F_0000_007FL;
        long pairs = highPairs | (halves - 100 * highPairs) << 16;
        long highDigits = ((pairs * 103) >>> 10) & 0x000F_000F_000F_000FL;
        return highDigits | (pairs - 10 * highDigits) << 8 | ZERO_DIGITS;
    }
}
