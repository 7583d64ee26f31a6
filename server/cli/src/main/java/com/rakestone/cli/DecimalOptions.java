package com.rakestone.cli;

import com.rakestone.config.InvalidInputException;
import com.rakestone.protocol.FixedPoint;
import com.rakestone.protocol.Scale;
import java.math.BigDecimal;

/** Converts the values of options to a symbol's scale. Each method throws {@link InvalidInputException} instead of rounding. */
public final class DecimalOptions {
    private DecimalOptions() {}

    public static long toPrice(String option, BigDecimal price, Scale scale) {
        return toInteger(option, price, scale.priceDecimals(), "price_decimals");
    }

    public static long toQuantity(String option, BigDecimal quantity, Scale scale) {
        return toInteger(option, quantity, scale.quantityDecimals(), "quantity_decimals");
    }

    private static long toInteger(String option, BigDecimal value, int decimalPlaces, String column) {
        try {
            return FixedPoint.parseDecimal(value.toPlainString(), decimalPlaces);
        } catch (IllegalArgumentException cause) {
            throw new InvalidInputException(
                    option + " " + cause.getMessage() + ", as " + column + " " + decimalPlaces + " requires");
        }
    }
}
