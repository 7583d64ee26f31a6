package com.rakestone.protocol;

import java.math.BigDecimal;
import java.util.stream.IntStream;

/**
 * The decimal places of a symbol's prices and quantities, which are integers: with {@code priceDecimals} 5, the price 108496
 * is 1.08496. Notional amounts have the 4 decimal places of {@link Prices} in every symbol.
 */
public record Scale(int priceDecimals, int quantityDecimals) {
    public static final int MAX_PRICE_DECIMALS = 12;
    public static final int MAX_QUANTITY_DECIMALS = 9;

    /** The {@link #getCode code} of {@link #DEFAULT}. */
    public static final int DEFAULT_CODE = 0;

    /** The first strategy protocol version that has scales. */
    public static final int STRATEGY_PROTOCOL_VERSION = 5;

    /** The first admin protocol version that has scales. */
    public static final int ADMIN_PROTOCOL_VERSION = 5;

    private static final int FIELD_BIT_COUNT = 4;
    private static final int FIELD_MASK = (1 << FIELD_BIT_COUNT) - 1;

    private static final Scale[] SCALES_BY_CODE = IntStream.range(0, 1 << Byte.SIZE)
            .mapToObj(code -> new Scale((code & FIELD_MASK) ^ Prices.DECIMAL_PLACES, code >>> FIELD_BIT_COUNT))
            .toArray(Scale[]::new);

    public static final Scale DEFAULT = ofCode(DEFAULT_CODE);

    /** Accepts every scale that has a code. A symbol's scale must also be {@link #isSupported supported}. */
    public Scale {
        if (((priceDecimals | quantityDecimals) & ~FIELD_MASK) != 0) {
            throw new IllegalArgumentException("priceDecimals " + priceDecimals + " and quantityDecimals "
                    + quantityDecimals + " must be from 0 to " + FIELD_MASK);
        }
    }

    /** Reads the lowest byte of {@code code}, without allocating. */
    public static Scale ofCode(int code) {
        return SCALES_BY_CODE[code & 0xFF];
    }

    public static int toCode(int priceDecimals, int quantityDecimals) {
        return (priceDecimals ^ Prices.DECIMAL_PLACES) | quantityDecimals << FIELD_BIT_COUNT;
    }

    /** Returns the byte that stands for this scale in messages and in the journal. */
    public int getCode() {
        return toCode(priceDecimals, quantityDecimals);
    }

    public boolean isDefault() {
        return getCode() == DEFAULT_CODE;
    }

    public boolean isSupported() {
        return priceDecimals <= MAX_PRICE_DECIMALS && quantityDecimals <= MAX_QUANTITY_DECIMALS;
    }

    /** Throws {@link IllegalArgumentException} if {@code text} is not a decimal, needs rounding or overflows. */
    public long parsePrice(String text) {
        return FixedPoint.parseDecimal(text, priceDecimals);
    }

    /** As {@link #parsePrice}. */
    public long parseQuantity(String text) {
        return FixedPoint.parseDecimal(text, quantityDecimals);
    }

    public String formatPrice(long price) {
        return FixedPoint.formatDecimal(price, priceDecimals);
    }

    public String formatQuantity(long quantity) {
        return FixedPoint.formatDecimal(quantity, quantityDecimals);
    }

    /** Returns a decimal without trailing zeros. */
    public BigDecimal toPriceDecimal(long price) {
        return new BigDecimal(formatPrice(price));
    }

    /** Returns a decimal without trailing zeros. */
    public BigDecimal toQuantityDecimal(long quantity) {
        return new BigDecimal(formatQuantity(quantity));
    }

    /**
     * Returns what divides a quantity times a unit value into a notional amount. A unit value has the decimal places of a price,
     * but at least those of a notional amount.
     */
    public long getNotionalDivisor() {
        return FixedPoint.getPowerOfTen(Math.max(0, priceDecimals - Prices.DECIMAL_PLACES) + quantityDecimals);
    }

    /** Converts a count of whole units, such as an account's limit. It saturates, and leaves a negative value unchanged. */
    public long fromWholeQuantity(long count) {
        long factor = FixedPoint.getPowerOfTen(quantityDecimals);
        return count < 0 ? count : count > Long.MAX_VALUE / factor ? Long.MAX_VALUE : count * factor;
    }

    @Override
    public String toString() {
        return "price_decimals " + priceDecimals + " and quantity_decimals " + quantityDecimals;
    }
}
