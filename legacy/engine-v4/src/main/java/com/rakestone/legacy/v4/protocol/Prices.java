package com.rakestone.legacy.v4.protocol;

import java.math.BigDecimal;

/** Prices and notional amounts are integers in units of 0.0001. */
public final class Prices {
    public static final int DECIMAL_PLACES = 4;
    public static final long SCALE = 10_000;

    private Prices() {}

    /**
     * Converts a decimal such as {@code 101.25} to units of 0.0001.
     *
     * @throws IllegalArgumentException if {@code text} is not a decimal, needs rounding or overflows
     */
    public static long parse(String text) {
        try {
            return new BigDecimal(text).scaleByPowerOfTen(DECIMAL_PLACES).longValueExact();
        } catch (NumberFormatException | ArithmeticException cause) {
            throw new IllegalArgumentException(
                    "'" + text + "' is not a decimal with at most 4 decimal places and a magnitude below 9.2e14",
                    cause);
        }
    }

    public static BigDecimal toDecimal(long price) {
        return BigDecimal.valueOf(price, DECIMAL_PLACES);
    }

    public static String format(long price) {
        return toDecimal(price).stripTrailingZeros().toPlainString();
    }
}
