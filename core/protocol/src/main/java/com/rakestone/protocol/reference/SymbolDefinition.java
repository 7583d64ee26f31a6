package com.rakestone.protocol.reference;

/**
 * One tradable symbol. Prices are in units of 0.0001.
 *
 * @param priceBandBasisPoints the distance from the reference price to each edge of the band: 1000 is 10 percent
 */
public record SymbolDefinition(
        String symbol, long referencePrice, long tickSize, long lotSize, int priceBandBasisPoints) {
    public static final int DEFAULT_PRICE_BAND_BASIS_POINTS = 1000;
}
