package com.rakestone.protocol;

import java.math.BigDecimal;
import java.util.stream.LongStream;

/** Exact conversions of integers that stand for decimals. */
public final class FixedPoint {
    /** The result of {@link #rescaleExactly} and {@link #rescaleRounded} for a value that has none. */
    public static final long INEXPRESSIBLE = Long.MIN_VALUE;

    private static final long[] POWERS_OF_TEN =
            LongStream.iterate(1, power -> 10 * power).limit(19).toArray();

    private FixedPoint() {}

    /** {@code exponent} is from 0 to 18. */
    public static long getPowerOfTen(int exponent) {
        return POWERS_OF_TEN[exponent];
    }

    /** Throws {@link IllegalArgumentException} if {@code text} is not a decimal, needs rounding or overflows. */
    public static long parseDecimal(String text, int decimalPlaces) {
        try {
            return new BigDecimal(text).scaleByPowerOfTen(decimalPlaces).longValueExact();
        } catch (NumberFormatException | ArithmeticException cause) {
            throw new IllegalArgumentException(
                    "'" + text + "' is not a decimal with at most " + decimalPlaces
                            + " decimal places and a magnitude below 9.2e" + (18 - decimalPlaces),
                    cause);
        }
    }

    /** Returns a decimal without an exponent or trailing zeros. */
    public static String formatDecimal(long value, int decimalPlaces) {
        return appendDecimal(new StringBuilder(), value, decimalPlaces).toString();
    }

    /** As {@link #formatDecimal}, without allocating. */
    public static StringBuilder appendDecimal(StringBuilder text, long value, int decimalPlaces) {
        long unit = getPowerOfTen(decimalPlaces);
        long fraction = Math.abs(value % unit);
        text.append(value < 0 && value > -unit ? "-" : "").append(value / unit).append(fraction == 0 ? "" : ".");
        for (long digitUnit = unit / 10; fraction != 0; fraction %= digitUnit, digitUnit /= 10) {
            text.append((char) ('0' + fraction / digitUnit));
        }
        return text;
    }

    /** Returns {@link #INEXPRESSIBLE} if the result needs rounding or overflows. */
    public static long rescaleExactly(long value, int oldPlaces, int newPlaces) {
        return newPlaces < oldPlaces && value % getPowerOfTen(oldPlaces - newPlaces) != 0
                ? INEXPRESSIBLE
                : rescaleRounded(value, oldPlaces, newPlaces);
    }

    /** Rounds half away from zero. Returns {@link #INEXPRESSIBLE} if the result overflows. */
    public static long rescaleRounded(long value, int oldPlaces, int newPlaces) {
        long factor = getPowerOfTen(Math.abs(newPlaces - oldPlaces));
        if (newPlaces < oldPlaces) {
            return value / factor + 2 * (value % factor) / factor;
        }
        return Math.multiplyHigh(value, factor) == (value * factor) >> (Long.SIZE - 1) ? value * factor : INEXPRESSIBLE;
    }
}
