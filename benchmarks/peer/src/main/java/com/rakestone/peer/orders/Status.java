package com.rakestone.peer.orders;

/** What a {@link Message} says about its request. */
enum Status {
    /** From a strategy. */
    REQUEST,

    /** From any participant: asks for the messages from {@link Message#receivedCount} again. It has no request. */
    RESUME,

    // The service's answers. The venue gets a copy of ACKED.
    ACKED,
    DUPLICATE,
    UNKNOWN_ORDER,
    ORDER_LIMIT,
    POSITION_LIMIT,
    NOTIONAL_LIMIT,
    RATE_LIMIT,

    // The venues' reports.
    ACCEPTED,
    FILLED,
    EXPIRED,
    REJECTED;

    boolean isReport() {
        return compareTo(ACCEPTED) >= 0;
    }
}
