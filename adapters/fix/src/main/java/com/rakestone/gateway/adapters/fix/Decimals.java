package com.rakestone.gateway.adapters.fix;

import com.rakestone.protocol.Prices;
import org.jspecify.annotations.Nullable;

/** Converts FIX numbers exactly. Philadelphia's conversions go through a double, or overflow silently. */
final class Decimals {
    static final long INVALID = Long.MIN_VALUE;

    private static final long MAX_VALUE_BEFORE_DIGIT = Long.MAX_VALUE / 10 - 1;

    private Decimals() {}

    /** Returns {@code text} times 10 to the power of {@code scale}, rounded half up, or {@link #INVALID}. */
    static long parseScaled(CharSequence text, int scale) {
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

    /** Returns whether {@link #parseScaled} drops a digit other than 0. */
    static boolean needsRounding(CharSequence text, int scale) {
        int lastIndex = text.length() - 1;
        while (lastIndex >= 0 && text.charAt(lastIndex) == '0') {
            lastIndex--;
        }
        for (int index = lastIndex - scale - 1; index >= 0; index--) {
            if (text.charAt(index) == '.') {
                return true;
            }
        }
        return false;
    }

    /** Returns a whole number that is not negative, such as 12 or 12.00, or {@link #INVALID}. */
    static long parseCount(@Nullable CharSequence text) {
        long value = text == null || needsRounding(text, 0) ? INVALID : parseScaled(text, 0);
        return value < 0 ? INVALID : value;
    }

    /** Appends a price in units of 0.0001 as a decimal without trailing zeros. */
    static void appendPrice(StringBuilder text, long price) {
        if (price < 0) {
            text.append('-');
        }
        text.append(Math.abs(price / Prices.SCALE));
        long fraction = Math.abs(price % Prices.SCALE);
        if (fraction != 0) {
            text.append('.');
        }
        for (; fraction != 0; fraction = fraction * 10 % Prices.SCALE) {
            text.append((char) ('0' + fraction * 10 / Prices.SCALE));
        }
    }
}
