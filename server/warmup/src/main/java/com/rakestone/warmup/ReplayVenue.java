package com.rakestone.warmup;

/** One session's venue in a {@link ReplayWarmUp}. It reads the engine's requests and writes journal entries directly. */
interface ReplayVenue {
    /** One order in ten gets a partial fill when it is accepted. */
    static long getFilledQuantity(long orderId) {
        return orderId % 10 == 0 ? 1 : 0;
    }

    /** Appends an answer to each unanswered request to the engine's batch. */
    void appendAnswers();
}
