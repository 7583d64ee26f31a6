package com.rakestone.protocol;

import java.util.stream.LongStream;

/** Converts between a symbol's {@link Scale} and OUCH 5.0's whole shares and prices with 4 decimal places. */
public final class OuchTerms {
    /** The result for an amount that OUCH cannot express. */
    public static final long INEXPRESSIBLE = Long.MIN_VALUE;

    public static final int SYMBOL_LENGTH = 8;
    public static final int MAX_SHARES = 999_999;

    /** 199,999.99. A higher price makes a market order. */
    public static final int MAX_PRICE = 0x7735939C;

    private static final int PRICE_DECIMALS = 4;
    private static final long[] POWERS_OF_TEN =
            LongStream.iterate(1, power -> 10 * power).limit(16).toArray();

    private OuchTerms() {}

    /** A symbol with fewer decimal places could not book an execution at a midpoint. */
    public static boolean isSupported(Scale scale) {
        return scale.priceDecimals() >= PRICE_DECIMALS;
    }

    public static long toShares(long quantity, Scale scale) {
        long shares = divideExactly(quantity, scale.quantityDecimals());
        return shares >= 1 && shares <= MAX_SHARES ? shares : INEXPRESSIBLE;
    }

    public static long toWirePrice(long price, Scale scale) {
        long wirePrice = divideExactly(price, scale.priceDecimals() - PRICE_DECIMALS);
        return wirePrice >= 1 && wirePrice <= MAX_PRICE ? wirePrice : INEXPRESSIBLE;
    }

    public static long toWireOffset(long pegOffset, Scale scale) {
        long wireOffset = divideExactly(pegOffset, scale.priceDecimals() - PRICE_DECIMALS);
        return wireOffset == (int) wireOffset ? wireOffset : INEXPRESSIBLE;
    }

    /** {@code shares} has at most 32 bits. */
    public static long toQuantity(long shares, Scale scale) {
        return shares * POWERS_OF_TEN[scale.quantityDecimals()];
    }

    /** {@code wirePrice} has at most 32 bits. */
    public static long toPrice(long wirePrice, Scale scale) {
        return wirePrice * POWERS_OF_TEN[Math.max(0, scale.priceDecimals() - PRICE_DECIMALS)];
    }

    /** Returns the cause in {@link InvalidOrders} for an order with these terms, or 0 if OUCH can express them. */
    public static int findProblem(long quantity, long price, Scale scale) {
        if (!isSupported(scale)) {
            return InvalidOrders.INEXPRESSIBLE_SYMBOL;
        } else if (toShares(quantity, scale) == INEXPRESSIBLE) {
            return InvalidOrders.INEXPRESSIBLE_QUANTITY;
        }
        return toWirePrice(price, scale) == INEXPRESSIBLE ? InvalidOrders.INEXPRESSIBLE_PRICE : 0;
    }

    /** As {@link #findProblem(long, long, Scale)}, for encoded {@link OrderInstructions}. */
    public static int findProblem(byte[] instructions, Scale scale) {
        long displayQuantity = OrderTypeFields.getDisplayQuantity(instructions);
        if (displayQuantity != 0 && toShares(displayQuantity, scale) == INEXPRESSIBLE) {
            return InvalidOrders.INEXPRESSIBLE_QUANTITY;
        }
        return toWireOffset(OrderTypeFields.getPegOffset(instructions), scale) == INEXPRESSIBLE
                ? InvalidOrders.INEXPRESSIBLE_PRICE
                : 0;
    }

    private static long divideExactly(long value, int exponent) {
        if (exponent == 0) {
            return value;
        }
        return exponent > 0 && value % POWERS_OF_TEN[exponent] == 0 ? value / POWERS_OF_TEN[exponent] : INEXPRESSIBLE;
    }
}
