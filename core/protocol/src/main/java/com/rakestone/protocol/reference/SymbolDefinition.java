package com.rakestone.protocol.reference;

import com.rakestone.protocol.Scale;
import java.util.Optional;

/**
 * One tradable symbol. Prices and {@code lotSize} are in its scale.
 *
 * @param priceBandBasisPoints the distance from the reference price to each edge of the band: 1000 is 10 percent
 * @param valuation empty for {@link Valuation#IDENTITY}
 * @param terms empty for {@link SymbolTerms#DEFAULT}
 */
public record SymbolDefinition(
        String symbol,
        long referencePrice,
        long tickSize,
        long lotSize,
        int priceBandBasisPoints,
        Optional<Valuation> valuation,
        Optional<SymbolTerms> terms) {
    public static final int DEFAULT_PRICE_BAND_BASIS_POINTS = 1000;

    public SymbolDefinition(String symbol, long referencePrice, long tickSize, long lotSize, int priceBandBasisPoints) {
        this(symbol, referencePrice, tickSize, lotSize, priceBandBasisPoints, Optional.empty());
    }

    public SymbolDefinition(
            String symbol,
            long referencePrice,
            long tickSize,
            long lotSize,
            int priceBandBasisPoints,
            Optional<Valuation> valuation) {
        this(symbol, referencePrice, tickSize, lotSize, priceBandBasisPoints, valuation, Optional.empty());
    }

    public SymbolDefinition withReferencePrice(long price) {
        return new SymbolDefinition(symbol, price, tickSize, lotSize, priceBandBasisPoints, valuation, terms);
    }

    public SymbolDefinition withValuation(Valuation newValuation) {
        return withOptions(Optional.of(newValuation).filter(value -> !value.equals(Valuation.IDENTITY)), terms);
    }

    /** Returns a definition that ends a symbol's valuation if it has none, instead of saying nothing about it. */
    public SymbolDefinition withExplicitValuation() {
        return withOptions(Optional.of(valuation.orElse(Valuation.IDENTITY)), terms);
    }

    public SymbolDefinition withTerms(SymbolTerms newTerms) {
        return withOptions(valuation, Optional.of(newTerms).filter(value -> !value.equals(SymbolTerms.DEFAULT)));
    }

    /** As {@link #withExplicitValuation}, for the terms. */
    public SymbolDefinition withExplicitTerms() {
        return withOptions(valuation, Optional.of(getTerms()));
    }

    public SymbolTerms getTerms() {
        return terms.orElse(SymbolTerms.DEFAULT);
    }

    public Scale getScale() {
        return getTerms().scale();
    }

    public TradingRules toTradingRules() {
        return new TradingRules(getScale(), tickSize, lotSize, getTerms().tickTable());
    }

    private SymbolDefinition withOptions(Optional<Valuation> newValuation, Optional<SymbolTerms> newTerms) {
        return new SymbolDefinition(
                symbol, referencePrice, tickSize, lotSize, priceBandBasisPoints, newValuation, newTerms);
    }
}
