package com.rakestone.warmup;

/** One session's venue in a {@link ReplayWarmUp}. It reads the engine's requests and writes journal entries directly. */
interface ReplayVenue {
    /** One order in ten gets a partial fill when it is accepted. */
    static long getFilledQuantity(long orderId) {
        return orderId % 10 == 0 ? 1 : 0;
    }

    /** One order in eight is IOC. None of those gets a partial fill. */
    static boolean isImmediate(long orderId) {
        return orderId % 8 == 3;
    }

    /** Half of the IOC orders fill completely, and the others expire. */
    static boolean isFilledCompletely(long orderId) {
        return orderId % 16 == 3;
    }

    /** Appends an answer to each unanswered request to the engine's batch. */
    void appendAnswers();

    /** Appends the entry of the session's timer, if its protocol has one. */
    default void appendTimer() {}
}
