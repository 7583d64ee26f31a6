package com.rakestone.venue.book;

/** The prices at which a resting order can be matched. */
@FunctionalInterface
public interface TradableRange {
    boolean containsPrice(int symbolId, boolean isBuy, long price);
}
