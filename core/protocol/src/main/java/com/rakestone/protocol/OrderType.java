package com.rakestone.protocol;

/** The type of an order. Its position in this list is its code in {@link OrderTypeFields}. */
public enum OrderType {
    LIMIT,
    MARKET,
    STOP,
    STOP_LIMIT;

    /** If not, the order's price must be 0, and the gateway gives it a protection price at the edge of the band. */
    public boolean hasLimitPrice() {
        return this == LIMIT || this == STOP_LIMIT;
    }

    public boolean hasStopPrice() {
        return this == STOP || this == STOP_LIMIT;
    }
}
