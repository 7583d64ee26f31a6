package com.rakestone.engine.fix;

import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.api.VenueQueue;
import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.order.EventPublisher;
import com.rakestone.engine.order.OrderLifecycle;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.RequestTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.venue.UnsentRequests;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;

/**
 * Resolves the requests of sequenced sessions that have a slot and may never be answered. A deposed primary can still
 * deliver such a request, so its order is canceled under a later slot, and only the venue's answer ends it.
 */
final class LostRequests {
    private final FixServices fix;
    private final EngineServices services;
    private final State state;
    private final OrderTable orders;
    private final SentRequestTable sentRequests;
    private final OrderLifecycle lifecycle;
    private final UnsentRequests unsentRequests;
    private final CancelRetries retries;

    LostRequests(FixServices fix) {
        this.fix = fix;
        services = fix.services;
        state = fix.state;
        orders = state.orders;
        sentRequests = fix.sentRequests;
        lifecycle = services.lifecycle();
        unsentRequests = new UnsentRequests(services);
        retries = new CancelRetries(fix);
    }

    /** The primary has written a gap fill in the slot of a request. */
    void applyGapFill(int sessionId, long requestNumber) {
        int sentRequest = sentRequests.findByNumber(sessionId, requestNumber);
        if (sentRequest == NO_ROW || sentRequests.getKind(sentRequest) == RequestTable.CANCEL) {
            return;
        }
        Reason reason = sentRequests.getKind(sentRequest) == RequestTable.NEW
                ? unsentRequests.findEndReason(sentRequests.getRequest(sentRequest), services.context().wallClockNs)
                : Reason.NONE;
        cancelOrder(sentRequest, reason == Reason.NONE ? Reason.UNANSWERED_REQUEST : reason);
    }

    /**
     * Follows a recovery. An earlier primary may have written a gap fill and lost its entry, so each unanswered request
     * that would be gap-filled now, or may have been, counts as gap-filled, without waiting for the report timeout.
     */
    void applyUnjournaledGapFills(int sessionId) {
        long lastNumber = fix.sequencedSessions.get(sessionId, SequencedSessionTable.LAST_ASSIGNED_NUMBER);
        for (long number = state.requests.findNextNumber(sessionId, 0);
                number != VenueQueue.NO_REQUEST && number <= lastNumber;
                number = state.requests.findNextNumber(sessionId, number)) {
            int request = state.requests.findRow(sessionId, number);
            int sentRequest = sentRequests.findByNumber(sessionId, number);
            if (!sentRequests.isSet(sentRequest, SentRequestTable.HAS_REPORT)
                    && (sentRequests.isSet(sentRequest, SentRequestTable.MAY_BE_GAP_FILLED)
                            || unsentRequests.findEndReason(request, services.context().wallClockNs) != Reason.NONE)) {
                applyGapFill(sessionId, number);
            }
        }
    }

    void recordHaltedRequests(int sessionId) {
        long lastNumber = fix.sequencedSessions.get(sessionId, SequencedSessionTable.LAST_ASSIGNED_NUMBER);
        for (long number = state.requests.findNextNumber(sessionId, 0);
                number != VenueQueue.NO_REQUEST && number <= lastNumber;
                number = state.requests.findNextNumber(sessionId, number)) {
            int sentRequest = sentRequests.findByNumber(sessionId, number);
            if (sentRequest != NO_ROW
                    && unsentRequests.findEndReason(
                                    sentRequests.getRequest(sentRequest), services.context().wallClockNs)
                            == Reason.HALTED) {
                sentRequests.setFlag(sentRequest, SentRequestTable.MAY_BE_GAP_FILLED, true);
            }
        }
    }

    /** {@code sentRequest} is a new order or a replace. */
    void cancelOrder(int sentRequest) {
        cancelOrder(sentRequest, Reason.UNANSWERED_REQUEST);
    }

    private void cancelOrder(int sentRequest, Reason reason) {
        sentRequests.setFlag(sentRequest, SentRequestTable.IS_PRESUMED_LOST, true);
        lifecycle.tryCancelOrder(sentRequests.getOrder(sentRequest), reason);
    }

    /** Acts on each request that is still unanswered, although its slot is at most {@code lastSlot}. */
    void expireRequests(int sessionId, long lastSlot) {
        boolean hasProbe = false;
        long lastNumber = fix.sequencedSessions.get(sessionId, SequencedSessionTable.LAST_ASSIGNED_NUMBER);
        for (long number = state.requests.findNextNumber(sessionId, 0);
                number != VenueQueue.NO_REQUEST && number <= lastNumber;
                number = state.requests.findNextNumber(sessionId, number)) {
            int sentRequest = sentRequests.findByNumber(sessionId, number);
            if (sentRequest != NO_ROW && sentRequests.get(sentRequest, SentRequestTable.LAST_SLOT) <= lastSlot) {
                hasProbe |= expireRequest(sessionId, sentRequest, !hasProbe);
            }
        }
    }

    /** Returns the unanswered request whose first slot is {@code slot}, or {@code NO_ROW}. */
    int findByFirstSlot(int sessionId, long slot) {
        long lastNumber = fix.sequencedSessions.get(sessionId, SequencedSessionTable.LAST_ASSIGNED_NUMBER);
        for (long number = state.requests.findNextNumber(sessionId, 0);
                number != VenueQueue.NO_REQUEST && number <= lastNumber;
                number = state.requests.findNextNumber(sessionId, number)) {
            int sentRequest = sentRequests.findByNumber(sessionId, number);
            long firstSlot = sentRequests.get(sentRequest, SentRequestTable.FIRST_SLOT);
            if (firstSlot > 0 && firstSlot >= slot) {
                return firstSlot == slot ? sentRequest : NO_ROW;
            }
        }
        return NO_ROW;
    }

    /**
     * Must precede the booking of an answer to {@code cancel} which shows that the order has finished at the venue. No
     * earlier replace can take effect then. Answers come in order, so few requests are older than the cancel.
     */
    void rejectReplaces(int sessionId, int cancel) {
        int order = sentRequests.getOrder(cancel);
        long cancelNumber = sentRequests.getNumber(cancel);
        for (long number = state.requests.findNextNumber(sessionId, 0);
                number < cancelNumber && orders.getPendingReplaceCount(order) > 0;
                number = state.requests.findNextNumber(sessionId, number)) {
            int sentRequest = sentRequests.findByNumber(sessionId, number);
            if (sentRequests.getKind(sentRequest) == RequestTable.REPLACE
                    && sentRequests.getOrder(sentRequest) == order) {
                rejectRequest(sentRequest);
            }
        }
    }

    /** Removes a request without an event. */
    void retireRequest(int sentRequest) {
        int request = sentRequests.getRequest(sentRequest);
        sentRequests.removeRequest(sentRequest);
        lifecycle.retireRequest(request);
    }

    /** Returns whether it has sent a probe; see {@link CancelRetries#expireCancel}. */
    private boolean expireRequest(int sessionId, int sentRequest, boolean mayProbe) {
        if (!orders.isSet(sentRequests.getOrder(sentRequest), OrderTable.IS_OPEN)) {
            rejectRequest(sentRequest);
        } else if (sentRequests.getKind(sentRequest) == RequestTable.CANCEL) {
            return retries.expireCancel(sessionId, sentRequest, mayProbe);
        } else if (!mayStayPending(sentRequest)) {
            cancelOrder(sentRequest);
        }
        return false;
    }

    /** A replace must not delay a cancel forever, which names it until it is presumed lost. */
    private boolean mayStayPending(int sentRequest) {
        return sentRequests.isSet(sentRequest, SentRequestTable.HAS_REPORT)
                && (sentRequests.getKind(sentRequest) == RequestTable.NEW
                        || orders.isCancelable(sentRequests.getOrder(sentRequest)));
    }

    /** The order of the request has finished at the venue. */
    private void rejectRequest(int sentRequest) {
        int order = sentRequests.getOrder(sentRequest);
        int kind = sentRequests.getKind(sentRequest);
        long requestId = state.getRequestId(sentRequests.getRequest(sentRequest));
        boolean hasSucceeded =
                kind == RequestTable.CANCEL && sentRequests.isSet(sentRequest, SentRequestTable.HAS_REPORT);
        if (kind != RequestTable.NEW
                && requestId != 0
                && !hasSucceeded
                && !orders.isSet(order, OrderTable.IS_ENDED_UNSENT)) {
            EventPublisher events = services.events();
            if (kind == RequestTable.REPLACE) {
                // The venue may have applied it, so a statement can have fills up to its quantity.
                events.indexNextEvent(
                        orders.getInt(order, OrderTable.STRATEGY_ID),
                        state.group.getTradingDay(),
                        orders.get(order, OrderTable.ORDER_ID));
            }
            events.publishEvent(
                    orders.getInt(order, OrderTable.STRATEGY_ID),
                    events.prepareEvent(
                            kind == RequestTable.CANCEL ? EventType.CANCEL_REJECTED : EventType.REPLACE_REJECTED,
                            requestId,
                            Reason.UNANSWERED_REQUEST));
        }
        retireRequest(sentRequest);
    }
}
