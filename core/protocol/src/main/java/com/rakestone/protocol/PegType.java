package com.rakestone.protocol;

/** The quote that a limit order follows, up to its price. Its position in this list is its code in {@link OrderTypeFields}. */
public enum PegType {
    NONE,
    /** The best price of the order's own side. */
    PRIMARY,
    /** The best price of the other side. */
    MARKET,
    MIDPOINT
}
