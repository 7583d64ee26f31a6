package com.rakestone.gateway.strategy;

/**
 * The unanswered requests beyond which an overloaded client sheds. Half a tick's answers keep its queue short. They do
 * not cover a longer round trip, so the window grows while it limits the client and no request queues. See
 * journal/overload.md.
 */
final class SendWindow {
    static final int MIN_REQUEST_COUNT = 64;

    private static final int GROWTH_DIVISOR = 4;
    private static final int REDUCTION_DIVISOR = 8;

    /** Bounds the growth by what was answered, in ticks, for a client that sheds without filling its window. */
    private static final int MAX_TICK_COUNT = 8;

    private int requestCount;

    /** Returns the window after a tick in which {@code answerCount} requests were answered. */
    int updateRequestCount(int answerCount, boolean hasQueuedRequests, boolean hasShedRun) {
        if (hasQueuedRequests) {
            requestCount -= requestCount / REDUCTION_DIVISOR;
        } else if (hasShedRun && requestCount < MIN_REQUEST_COUNT + MAX_TICK_COUNT * answerCount) {
            requestCount += requestCount / GROWTH_DIVISOR;
        }
        requestCount = Math.max(requestCount, MIN_REQUEST_COUNT + answerCount / 2);
        return requestCount;
    }

    void reset() {
        requestCount = 0;
    }
}
