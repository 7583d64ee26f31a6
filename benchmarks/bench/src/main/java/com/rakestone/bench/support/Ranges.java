package com.rakestone.bench.support;

import com.rakestone.config.InvalidInputException;
import java.math.BigDecimal;

/** Validates numeric options. */
public final class Ranges {
    private Ranges() {}

    public static void requireInRange(String optionName, double value, double min, double max) {
        if (!(value >= min && value <= max)) {
            throw new InvalidInputException(optionName + " " + formatNumber(value) + " must be from "
                    + formatNumber(min) + " to " + formatNumber(max));
        }
    }

    private static String formatNumber(double value) {
        return Double.isFinite(value)
                ? BigDecimal.valueOf(value).stripTrailingZeros().toPlainString()
                : Double.toString(value);
    }
}
