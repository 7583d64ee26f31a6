package com.rakestone.protocol;

import java.math.BigDecimal;

/** Notional amounts, and the prices of a symbol with the default {@link Scale}, are integers in units of 0.0001. */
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
        return FixedPoint.parseDecimal(text, DECIMAL_PLACES);
    }

    public static BigDecimal toDecimal(long price) {
        return BigDecimal.valueOf(price, DECIMAL_PLACES);
    }

    public static String format(long price) {
        return FixedPoint.formatDecimal(price, DECIMAL_PLACES);
    }
}
