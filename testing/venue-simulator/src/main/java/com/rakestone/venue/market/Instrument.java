package com.rakestone.venue.market;

import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.reference.TradingRules;
import com.rakestone.protocol.sbe.Reason;
import java.math.BigDecimal;

/** The trading rules of one listed symbol. */
final class Instrument {
    /** Background orders trade within this many ticks of the reference price. */
    static final int BACKGROUND_TICK_COUNT = 5;

    private static final int BASIS_POINT_DECIMAL_PLACES = 4;

    final int symbolId;
    final long referencePrice;
    final long lotSize;
    final long tickSize;
    private final long bandDistance;
    private final TradingRules rules;
    private final boolean allowsNegativePrices;
    private final long backgroundTickCount;

    Instrument(int symbolId, SymbolDefinition definition) {
        this.symbolId = symbolId;
        referencePrice = definition.referencePrice();
        lotSize = definition.lotSize();
        rules = definition.toTradingRules();
        tickSize = rules.getTickSize(referencePrice);
        allowsNegativePrices = definition.getTerms().allowsNegativePrices();
        BigDecimal bandFraction = BigDecimal.valueOf(definition.priceBandBasisPoints(), BASIS_POINT_DECIMAL_PLACES);
        bandDistance = Math.max(
                definition.getTerms().priceBandAmount(),
                bandFraction
                        .multiply(BigDecimal.valueOf(Math.abs(referencePrice)))
                        .longValue());
        backgroundTickCount = Math.min(BACKGROUND_TICK_COUNT, bandDistance / tickSize);
    }

    /** Returns why an order version is rejected, or {@code NONE}. */
    Reason checkOrder(long quantity, long price) {
        if (quantity <= 0
                || (price <= 0 && !allowsNegativePrices)
                || quantity % lotSize != 0
                || price % rules.getTickSize(price) != 0) {
            return Reason.VENUE_REJECTED;
        }
        return clampToBand(price) == price ? Reason.NONE : Reason.VENUE_PRICE_BAND;
    }

    boolean crossesReference(boolean isBuy, long price) {
        return isBuy ? price >= referencePrice : price <= referencePrice;
    }

    /** Returns false for a price that every background order improves on, so that no incoming order reaches it. */
    boolean isTradable(boolean isBuy, long price) {
        return (isBuy ? referencePrice - price : price - referencePrice) <= backgroundTickCount * tickSize;
    }

    /** Returns the most aggressive tick within the band. */
    long getBandEdge(boolean isBuy) {
        long bottom = allowsNegativePrices ? referencePrice - bandDistance : Math.max(1, referencePrice - bandDistance);
        long edge = isBuy ? referencePrice + bandDistance : bottom;
        long edgeTickSize = rules.getTickSize(edge);
        return isBuy ? edge - Math.floorMod(edge, edgeTickSize) : edge + Math.floorMod(-edge, edgeTickSize);
    }

    long clampToBand(long price) {
        return clampToDistance(price, bandDistance);
    }

    /** Returns the price nearest to {@code price} within {@code tickCount} ticks that a background order can have. */
    long clampToTicks(long price, int tickCount) {
        return clampToDistance(price, Math.min(tickCount, backgroundTickCount) * tickSize);
    }

    private long clampToDistance(long price, long distance) {
        return referencePrice + Math.max(-distance, Math.min(distance, price - referencePrice));
    }
}
