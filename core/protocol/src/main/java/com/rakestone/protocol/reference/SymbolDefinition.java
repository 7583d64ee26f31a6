package com.rakestone.protocol.reference;

import java.util.Optional;

/**
 * One tradable symbol. Prices are in units of 0.0001.
 *
 * @param priceBandBasisPoints the distance from the reference price to each edge of the band: 1000 is 10 percent
 * @param valuation empty for {@link Valuation#IDENTITY}
 */
public record SymbolDefinition(
        String symbol,
        long referencePrice,
        long tickSize,
        long lotSize,
        int priceBandBasisPoints,
        Optional<Valuation> valuation) {
    public static final int DEFAULT_PRICE_BAND_BASIS_POINTS = 1000;

    public SymbolDefinition(String symbol, long referencePrice, long tickSize, long lotSize, int priceBandBasisPoints) {
        this(symbol, referencePrice, tickSize, lotSize, priceBandBasisPoints, Optional.empty());
    }

    public SymbolDefinition withValuation(Valuation newValuation) {
        return new SymbolDefinition(
                symbol,
                referencePrice,
                tickSize,
                lotSize,
                priceBandBasisPoints,
                Optional.of(newValuation).filter(value -> !value.equals(Valuation.IDENTITY)));
    }

    /** Returns a definition that ends a symbol's valuation if it has none, instead of saying nothing about it. */
    public SymbolDefinition withExplicitValuation() {
        return new SymbolDefinition(
                symbol,
                referencePrice,
                tickSize,
                lotSize,
                priceBandBasisPoints,
                Optional.of(valuation.orElse(Valuation.IDENTITY)));
    }
}
