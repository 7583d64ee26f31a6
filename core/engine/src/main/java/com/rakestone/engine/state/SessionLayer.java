package com.rakestone.engine.state;

import com.rakestone.engine.api.LoginState;

/**
 * What the order, risk and command code needs from a venue protocol whose session state is replicated. A layer owns its
 * tables, applies its own entries, and books what they mean through {@code ReportEntries} and {@code OrderLifecycle}.
 *
 * <p>The defaults describe a venue whose logon fences earlier connections and that answers every request, which needs
 * no further state. A method with a session or an order is called on that session's layer, and the others on all layers.
 */
public interface SessionLayer {
    SessionLayer FENCED = new SessionLayer() {};

    // The order path.

    /** Ends an entry that has queued a request for the session. */
    default void sendQueuedRequests(int sessionId) {}

    /** Returns how many of the session's unanswered requests delay a new one behind a throttle. */
    default long countQueuedRequests(int sessionId, long unansweredCount) {
        return unansweredCount;
    }

    /** Returns whether the venue can refuse the cancel of an open order, or report a replace's fills before the replace. */
    default boolean hasUnorderedAmendments() {
        return false;
    }

    /** Returns false if no message is known to give {@code order} exactly the total quantity {@code quantity}. */
    default boolean canReplaceOrder(int order, long quantity) {
        return true;
    }

    /** Returns the cause in {@code InvalidOrders} of a term that the protocol lacks, or 0. It needs {@link SessionTable#HAS_TERM_LIMITS}. */
    default int findInexpressibleTerm(Candidate candidate) {
        return 0;
    }

    /** Returns the highest number that the session's stream of request records may have. */
    default long getLastSendableNumber(int sessionId, long lastRequestNumber) {
        return lastRequestNumber;
    }

    /** Adds the layer's own values to a record of that stream. */
    default void completeRecord(int sessionId, int request, long[] words, int offset) {}

    /** Precedes the removal of a request that has {@link RequestTable#LAYER_DATA}. */
    default void forgetRequest(int request) {}

    /** Precedes the deletion of an order's row. */
    default void recordDeletedOrder(int order) {}

    // The connection.

    /** Returns {@code previous} if it is current, or if the layer has no such state. */
    default LoginState updateLoginState(int sessionId, LoginState previous) {
        return previous;
    }

    /** Returns whether the session is logged on, has recovered, and can send a request without a further entry. */
    default boolean isOpen(int sessionId) {
        return false;
    }

    /** Returns the number of the next message to the venue, or 0 if an operator cannot set the layer's numbers. */
    default long getNextOutboundNumber(int sessionId) {
        return 0;
    }

    default long getNextInboundNumber(int sessionId) {
        return 0;
    }

    /** Ends the connection, and continues at these numbers. A number of 0 stays as it is. */
    default void setSequenceNumbers(int sessionId, long outboundNumber, long inboundNumber) {}

    /** Returns the session's executions that wait for a search of the event history. */
    default long getHeldExecutionCount(int sessionId) {
        return 0;
    }

    /** Returns whether those executions pause the session's input. */
    default boolean hasSearchBacklog(int sessionId) {
        return false;
    }

    /** Follows an EpochStarted entry. */
    default void abandonConnections() {}

    /** Precedes the end of a halt. */
    default void recordHaltedRequests() {}

    /** Precedes the start of a trading day, when no request is unanswered. */
    default void clearTradingDay() {}

    /** Returns whether a report lacks its order's trading day, so that a restore replays every lost day at once. */
    default boolean hasUndatedReports() {
        return false;
    }

    // Late fills, busts and corrections.

    /** Records that an import has booked a fill of a deleted order. */
    default void addLateFill(int strategyId, int tradingDay, long orderId, long quantity) {}

    /** Follows the import of a bust of an open order, to which the venue may have restored {@code quantity}. */
    default void recordImportedBust(int order, long quantity) {}

    /** Records that a bust or a correction has changed the sum of the fills of an order of the current day. */
    default void addFillAdjustment(int strategyId, long orderId, long quantity) {}

    default long getFillAdjustment(int strategyId, long orderId) {
        return 0;
    }

    /** Returns the part of {@link #getFillAdjustment} that the venue has applied to its own sum. */
    default long getCountedAdjustment(int strategyId, long orderId) {
        return 0;
    }

    // Detaches and resyncs.

    /** Returns whether the layer cancels each detached order itself. Otherwise the venue's reset ends them all. */
    default boolean cancelsDetachedOrders() {
        return false;
    }

    /** Precedes the deletion of an order that may still work at the venue. */
    default void recordDetachedOrder(int order) {}

    /** Returns whether the session has deleted orders to cancel, although it is not detached. */
    default boolean hasReopenedOrders(int sessionId) {
        return false;
    }

    default void setReopenedOrders(int sessionId, boolean hasOrders) {}

    /** Returns whether reports of the session may be lost for good. */
    default boolean hasDiscardedReports(int sessionId) {
        return false;
    }

    /** Precedes an operator's resync, and raises the break of a fault that only the operator may treat as one. */
    default void confirmSuspectedBreak(int sessionId) {}

    /** Follows the request of a resync. */
    default void startResync(int sessionId) {}

    /** Follows the end of every order of the session. Returns whether that ends a resync which no operator has requested. */
    default boolean completeReset(int sessionId) {
        return false;
    }
}
