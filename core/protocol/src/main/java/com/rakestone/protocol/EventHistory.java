package com.rakestone.protocol;

/**
 * The trading day's events and request outcomes, as the state machine sees them. Every answer is exact and depends
 * only on the earlier calls, so it is the same on every replica. Only the state machine's thread calls it.
 */
public interface EventHistory {
    /** The result of {@link #findOutcome} for an unused client order ID. No request has this fingerprint. */
    long NOT_FOUND = 0;

    /**
     * Stores the next event of a strategy.
     *
     * @param fingerprint for an outcome, the non-zero hash of its request's fields; otherwise ignored
     */
    void append(int strategyId, Event event, long fingerprint);

    /**
     * Copies the outcome of a request into {@code outcome} and returns its fingerprint, or {@link #NOT_FOUND}. It may
     * read the disk, so only the replay of version 1 entries calls it.
     */
    long findOutcome(int strategyId, long clientOrderId, Event outcome);

    /** Keeps the current day's events readable after {@link #startDay}, instead of those of an earlier day. */
    default void retainDay() {}

    /** Makes the strategy's event {@code sequence}, which is appended next, findable by the first ID of its order. */
    default void indexEvent(int strategyId, long sequence, int orderDay, long orderId) {}

    /** Discards the current day's outcomes, and its events unless they are retained. Every strategy's next sequence is 1. */
    void startDay(int tradingDay);
}
