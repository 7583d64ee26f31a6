package com.rakestone.checker;

import com.rakestone.protocol.Prices;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.reference.Valuation;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Optional;

/** The prices and quantities that are valid for a symbol, and what turns a price into the value of one unit. */
record SymbolRules(long bandBottom, long bandTop, long tickSize, long lotSize, Optional<BigDecimal> factor) {
    private static final int BASIS_POINT_DECIMAL_PLACES = 4;

    static SymbolRules of(SymbolDefinition symbol) {
        long reference = symbol.referencePrice();
        long distance = BigDecimal.valueOf(symbol.priceBandBasisPoints(), BASIS_POINT_DECIMAL_PLACES)
                .multiply(BigDecimal.valueOf(reference))
                .longValue();
        return new SymbolRules(
                reference - distance,
                reference + distance,
                symbol.tickSize(),
                symbol.lotSize(),
                symbol.valuation()
                        .map(valuation -> Prices.toDecimal(valuation.multiplier())
                                .multiply(BigDecimal.valueOf(valuation.exchangeRate(), Valuation.RATE_DECIMAL_PLACES))
                                .setScale(Valuation.RATE_DECIMAL_PLACES, RoundingMode.CEILING)));
    }

    long toUnitValue(long price) {
        return factor.isEmpty()
                ? price
                : factor.get()
                        .multiply(BigDecimal.valueOf(price))
                        .setScale(0, RoundingMode.CEILING)
                        .longValueExact();
    }

    long getBandTopValue() {
        return toUnitValue(bandTop);
    }

    boolean isValidOrder(long quantity, long price) {
        return isValidProtectedOrder(quantity, price) && price <= bandTop;
    }

    /** A protection price follows a band that an operator has raised. The exposure counts it, however high it is. */
    boolean isValidProtectedOrder(long quantity, long price) {
        return quantity > 0 && quantity % lotSize == 0 && price > 0 && price % tickSize == 0 && price >= bandBottom;
    }

    @Override
    public String toString() {
        return "lot_size " + lotSize + ", tick_size " + Prices.format(tickSize) + " and the band from "
                + Prices.format(bandBottom) + " to " + Prices.format(bandTop);
    }
}
