package com.rakestone.protocol.reference;

import com.rakestone.protocol.FixedPoint;
import com.rakestone.protocol.Prices;
import com.rakestone.protocol.Scale;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Turns a symbol's price into the value of one unit of quantity, in the currency of the limits.
 *
 * @param multiplier in units of 0.0001
 * @param currency empty for the currency of the limits
 * @param exchangeRate the value of one unit of {@code currency}, in units of 0.00000001
 */
public record Valuation(long multiplier, String currency, long exchangeRate) {
    public static final int RATE_DECIMAL_PLACES = 8;

    /** The exchange rate, and the factor, that stands for 1. */
    public static final long UNIT = 100_000_000;

    public static final Valuation IDENTITY = new Valuation(Prices.SCALE, "", UNIT);
    public static final int MAX_CURRENCY_LENGTH = 8;
    private static final Pattern CURRENCY = Pattern.compile("[A-Z]{3," + MAX_CURRENCY_LENGTH + "}");
    private static final BigDecimal MAX_FACTOR = BigDecimal.valueOf(10_000_000_000L);

    public static boolean isValidCurrency(String currency) {
        return CURRENCY.matcher(currency).matches();
    }

    /** Returns {@code price} times {@code factor}, rounded up. It saturates at {@link Long#MAX_VALUE}. Neither may be negative. */
    public static long convertPrice(long price, long factor) {
        long wholeFactor = factor / UNIT;
        long fraction = factor % UNIT;
        long wholeProduct = price * wholeFactor;
        long value = wholeProduct + price / UNIT * fraction + (price % UNIT * fraction + UNIT - 1) / UNIT;
        return Math.multiplyHigh(price, wholeFactor) != 0 || (wholeProduct | value) < 0 ? Long.MAX_VALUE : value;
    }

    public Valuation withExchangeRate(long rate) {
        return new Valuation(multiplier, currency, rate);
    }

    /** Returns why the fields are invalid for a symbol with {@code scale}, if they are. */
    public Optional<String> findProblem(Scale scale) {
        if (equals(IDENTITY)) {
            return Optional.empty();
        }
        BigDecimal maxFactor =
                MAX_FACTOR.movePointLeft(countMissingPlaces(scale)).stripTrailingZeros();
        if (!currency.isEmpty() && !isValidCurrency(currency)) {
            return Optional.of(
                    "currency '" + currency + "' must have 3 to " + MAX_CURRENCY_LENGTH + " capital letters");
        }
        if (currency.isEmpty() && exchangeRate != UNIT) {
            return Optional.of("exchange_rate " + formatRate() + " needs a currency");
        }
        return multiplier > 0 && exchangeRate > 0 && multiplyFields().compareTo(maxFactor) <= 0
                ? Optional.empty()
                : Optional.of("multiplier " + Prices.format(multiplier) + " and exchange_rate " + formatRate()
                        + " must be positive, with a product of at most " + maxFactor.toPlainString());
    }

    /** Returns the multiplier times the exchange rate, rounded up to the units of the rate. The fields must be valid. */
    public long computeFactor() {
        return multiplyFields()
                .setScale(RATE_DECIMAL_PLACES, RoundingMode.CEILING)
                .unscaledValue()
                .longValueExact();
    }

    /** As {@link #computeFactor()}, but the factor also extends a price with fewer decimal places to 4. */
    public long computeFactor(Scale scale) {
        return computeFactor() * FixedPoint.getPowerOfTen(countMissingPlaces(scale));
    }

    public String formatRate() {
        return BigDecimal.valueOf(exchangeRate, RATE_DECIMAL_PLACES)
                .stripTrailingZeros()
                .toPlainString();
    }

    private BigDecimal multiplyFields() {
        return Prices.toDecimal(multiplier).multiply(BigDecimal.valueOf(exchangeRate, RATE_DECIMAL_PLACES));
    }

    private static int countMissingPlaces(Scale scale) {
        return Math.max(0, Prices.DECIMAL_PLACES - scale.priceDecimals());
    }
}
