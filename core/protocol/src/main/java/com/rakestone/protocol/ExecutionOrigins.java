package com.rakestone.protocol;

import com.rakestone.protocol.sbe.EventType;

/**
 * The NOTE that precedes an execution whose order a strategy's events of the day may lack. Its clientOrderId is 0, its quantity
 * is the order's first ID, and its price has the order's venue and trading day.
 */
public final class ExecutionOrigins {
    private static final long VENUE_FACTOR = 100_000_000;

    private ExecutionOrigins() {}

    public static boolean isOrigin(Event event) {
        return event.type == EventType.NOTE && event.clientOrderId == 0;
    }

    /** {@code venueId} is 0 if it is unknown. */
    public static long packPrice(int venueId, int tradingDay) {
        return venueId * VENUE_FACTOR + tradingDay;
    }

    public static int getVenueId(long price) {
        return (int) (price / VENUE_FACTOR);
    }

    public static int getTradingDay(long price) {
        return (int) (price % VENUE_FACTOR);
    }
}
