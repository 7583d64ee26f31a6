package com.rakestone.protocol.reference;

import com.rakestone.protocol.Scale;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * The optional terms of a symbol. Prices are in its scale.
 *
 * @param allowsNegativePrices whether the band may extend to zero and below
 * @param priceBandAmount the least distance from the reference price to each edge of the band
 * @param tickTable the ranges in which another tick size replaces the symbol's, in ascending order
 */
public record SymbolTerms(Scale scale, boolean allowsNegativePrices, long priceBandAmount, List<TickRange> tickTable) {
    public static final SymbolTerms DEFAULT = new SymbolTerms(Scale.DEFAULT, false, 0, List.of());

    public static final int MAX_TICK_RANGE_COUNT = 32;

    /** The highest magnitude of a price that may be negative, so that no difference of two prices overflows. */
    public static final long MAX_SIGNED_PRICE = 1_000_000_000_000_000_000L;

    public static SymbolTerms ofScale(Scale scale) {
        return new SymbolTerms(scale, false, 0, List.of());
    }

    /** Returns why the fields are invalid, if they are. */
    public Optional<String> findProblem() {
        if (!scale.isSupported()) {
            return Optional.of(
                    scale + " must be at most " + Scale.MAX_PRICE_DECIMALS + " and " + Scale.MAX_QUANTITY_DECIMALS);
        }
        if (priceBandAmount < (allowsNegativePrices ? 1 : 0)) {
            return Optional.of("price_band_amount " + scale.formatPrice(priceBandAmount) + " must be positive"
                    + (allowsNegativePrices ? ", because a percentage gives no band around a price of 0" : ""));
        }
        long previousPrice = 0;
        for (TickRange range : tickTable) {
            if (range.minPrice() <= previousPrice || range.tickSize() <= 0) {
                return Optional.of("tick_table must have positive tick sizes, and positive prices in ascending order");
            }
            previousPrice = range.minPrice();
        }
        return tickTable.size() <= MAX_TICK_RANGE_COUNT
                ? Optional.empty()
                : Optional.of(
                        "tick_table has " + tickTable.size() + " ranges; expected at most " + MAX_TICK_RANGE_COUNT);
    }

    /** Returns the tick table as a symbols file has it. */
    public String formatTickTable() {
        return tickTable.stream()
                .map(range -> scale.formatPrice(range.minPrice()) + ":" + scale.formatPrice(range.tickSize()))
                .collect(Collectors.joining(" "));
    }
}
