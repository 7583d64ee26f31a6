package com.rakestone.fix;

import com.rakestone.protocol.AsciiWords;
import com.rakestone.protocol.TextView;

/** Converts FIX numbers exactly. */
public final class Decimals {
    public static final long INVALID = Long.MIN_VALUE;

    private static final long MAX_VALUE_BEFORE_DIGIT = Long.MAX_VALUE / 10 - 1;
    private static final int[] POWERS_OF_TEN = {1, 10, 100, 1000, 10_000, 100_000, 1_000_000, 10_000_000, 100_000_000};

    private Decimals() {}

    /** Returns {@code text} times 10 to the power of {@code scale}, rounded half up, or {@link #INVALID}. */
    public static long parseScaled(TextView text, int scale) {
        long wholeWord = text.getWord(0);
        int wholeLength = AsciiWords.countDigits(wholeWord);
        int fractionLength = Math.max(0, text.length() - wholeLength - 1);
        if (wholeLength == 0 || wholeLength > text.length() || Math.max(fractionLength, scale) > Long.BYTES) {
            return parseAnyNumber(text, scale);
        }
        long fractionWord = text.getWord(text.length() - fractionLength);
        if (AsciiWords.countDigits(fractionWord) < fractionLength
                || (wholeLength < text.length() && (byte) text.getWord(wholeLength) != '.')) {
            return parseAnyNumber(text, scale);
        }
        int fraction =
                AsciiWords.parseDigits(fractionWord, fractionLength) * POWERS_OF_TEN[Long.BYTES - fractionLength];
        int divisor = POWERS_OF_TEN[Long.BYTES - scale];
        return (long) AsciiWords.parseDigits(wholeWord, wholeLength) * POWERS_OF_TEN[scale]
                + (fraction + divisor / 2) / divisor;
    }

    /** Also takes a sign, and more than eight digits before or after the point. */
    private static long parseAnyNumber(TextView text, int scale) {
        int length = text.length();
        boolean isNegative = length > 0 && text.charAt(0) == '-';
        long value = 0;
        int digitCount = 0;
        int fractionLength = -1;
        for (int index = isNegative ? 1 : 0; index < length; index++) {
            int digit = text.charAt(index) - '0';
            if (digit == '.' - '0' && fractionLength < 0) {
                fractionLength = 0;
                continue;
            }
            if (digit < 0 || digit > 9 || (fractionLength < scale && value > MAX_VALUE_BEFORE_DIGIT)) {
                return INVALID;
            }
            if (fractionLength < scale) {
                value = 10 * value + digit;
            } else if (fractionLength == scale && digit >= 5) {
                value++;
            }
            digitCount++;
            fractionLength += fractionLength < 0 ? 0 : 1;
        }
        for (int place = Math.max(0, fractionLength); place < scale; place++) {
            if (value > MAX_VALUE_BEFORE_DIGIT) {
                return INVALID;
            }
            value *= 10;
        }
        if (digitCount == 0) {
            return INVALID;
        }
        return isNegative ? -value : value;
    }

    /** Returns the decimal places that {@code text} needs, or 0 if they are at most {@code scale}. */
    public static int countPlacesAbove(TextView text, int scale) {
        int lastIndex = text.length() - 1;
        while (lastIndex >= 0 && text.charAt(lastIndex) == '0') {
            lastIndex--;
        }
        for (int index = lastIndex - scale - 1; index >= 0; index--) {
            if (text.charAt(index) == '.') {
                return lastIndex - index;
            }
        }
        return 0;
    }

    /** Returns whether {@link #parseScaled} drops a digit other than 0. */
    public static boolean needsRounding(TextView text, int scale) {
        return countPlacesAbove(text, scale) != 0;
    }

    /** As {@link #parseScaled}, but a value that is negative or needs rounding is {@link #INVALID}. */
    static long parseQuantity(TextView text, int scale) {
        long value = needsRounding(text, scale) ? INVALID : parseScaled(text, scale);
        return value < 0 ? INVALID : value;
    }

    /** {@code exponent} is from 0 to 8. */
    static int getPowerOfTen(int exponent) {
        return POWERS_OF_TEN[exponent];
    }
}
