package com.rakestone.bench.load;

/** The progress counters of one strategy. */
public enum Counter {
    /** 1 once the client has logged on and its thread has finished the warm-up. */
    READY(0),
    SENT(1),
    /** Requests that have been sent and have an outcome or, for a retry, an answer. */
    ANSWERED(2),
    DENIED(3),
    FILLS(4),
    /** Events other than fills. Unlike fills, they stop when every request has been processed. */
    ORDER_EVENTS(5),
    /** Events of the trading day that precede the first logon. They are not recorded. */
    EARLIER_EVENTS(6);

    final int offset;

    Counter(int index) {
        offset = index * Long.BYTES;
    }
}
