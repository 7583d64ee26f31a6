package com.rakestone.checker;

import com.rakestone.protocol.Prices;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.reference.SymbolTerms;
import com.rakestone.protocol.reference.TradingRules;
import com.rakestone.protocol.reference.Valuation;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Optional;

/** The prices and quantities that are valid for a symbol, and what turns a price into the value of one unit. */
record SymbolRules(long bandBottom, long bandTop, TradingRules rules, boolean isSigned, Optional<BigDecimal> factor) {
    private static final int BASIS_POINT_DECIMAL_PLACES = 4;

    static SymbolRules of(SymbolDefinition symbol) {
        long reference = symbol.referencePrice();
        SymbolTerms terms = symbol.getTerms();
        long distance = Math.max(
                terms.priceBandAmount(),
                BigDecimal.valueOf(symbol.priceBandBasisPoints(), BASIS_POINT_DECIMAL_PLACES)
                        .multiply(BigDecimal.valueOf(Math.abs(reference)))
                        .longValue());
        int missingPlaceCount =
                Math.max(0, Prices.DECIMAL_PLACES - terms.scale().priceDecimals());
        return new SymbolRules(
                reference - distance,
                reference + distance,
                symbol.toTradingRules(),
                terms.allowsNegativePrices(),
                symbol.valuation()
                        .or(() -> Optional.of(Valuation.IDENTITY).filter(identity -> missingPlaceCount > 0))
                        .map(valuation -> Prices.toDecimal(valuation.multiplier())
                                .multiply(BigDecimal.valueOf(valuation.exchangeRate(), Valuation.RATE_DECIMAL_PLACES))
                                .setScale(Valuation.RATE_DECIMAL_PLACES, RoundingMode.CEILING)
                                .movePointRight(missingPlaceCount)));
    }

    /** Returns the value of one whole unit, with the decimal places of a price, but at least 4. */
    long toUnitValue(long price) {
        return factor.isEmpty()
                ? Math.abs(price)
                : factor.get()
                        .multiply(BigDecimal.valueOf(Math.abs(price)))
                        .setScale(0, RoundingMode.CEILING)
                        .longValueExact();
    }

    long getBandTopValue() {
        return toUnitValue(Math.max(bandTop, -bandBottom));
    }

    /** Rounds up to 0.0001, and saturates. Neither argument may be negative. */
    long computeNotional(long quantity, long unitValue) {
        long divisor = rules.scale().getNotionalDivisor();
        if (divisor == 1 && (quantity | unitValue) <= Integer.MAX_VALUE) {
            return quantity * unitValue;
        }
        return BigDecimal.valueOf(quantity)
                .multiply(BigDecimal.valueOf(unitValue))
                .divide(BigDecimal.valueOf(divisor), 0, RoundingMode.CEILING)
                .min(BigDecimal.valueOf(Long.MAX_VALUE))
                .longValueExact();
    }

    /** Returns a positive number that is ordered like {@code price}. */
    long toPositivePrice(long price) {
        return isSigned ? price + SymbolTerms.MAX_SIGNED_PRICE + 1 : price;
    }

    boolean isValidOrder(long quantity, long price) {
        return quantity > 0
                && quantity % rules.lotSize() == 0
                && (price > 0 || isSigned)
                && price % rules.getTickSize(price) == 0
                && price >= bandBottom
                && price <= bandTop;
    }

    /** A protection price is the last tick within the band, on its order's aggressive side. */
    boolean isValidProtectedOrder(long quantity, long price, boolean isBuy) {
        long edge = isBuy ? bandTop : isSigned ? bandBottom : Math.max(1, bandBottom);
        return isValidOrder(quantity, price)
                && Math.abs(edge - price) < Math.max(rules.getTickSize(edge), rules.getTickSize(price));
    }

    @Override
    public String toString() {
        Scale scale = rules.scale();
        return "lot_size " + scale.formatQuantity(rules.lotSize()) + ", tick_size "
                + scale.formatPrice(rules.tickSize()) + " and the band from " + scale.formatPrice(bandBottom) + " to "
                + scale.formatPrice(bandTop);
    }
}
