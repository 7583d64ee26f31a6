package com.rakestone.engine.fix;

import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.order.OrderLifecycle;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.venue.CarriedExposure;
import com.rakestone.engine.venue.ReportEntries;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.VenueReport;
import com.rakestone.protocol.sbe.BreakCause;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Reason;

/** Books what the current message of a sequenced session means for an order or a request. */
final class ReportBooking {
    private final FixServices fix;
    private final EngineServices services;
    private final State state;
    private final OrderTable orders;
    private final SentRequestTable sentRequests;
    private final AbsentOrderTable absentOrders;
    private final OrderLifecycle lifecycle;
    private final InboundMessage message;
    private final VenueReport report;
    private final ReportEntries reports;
    private final Slots slots;
    private final LostRequests lostRequests;

    /** {@code report} has the session ID of each message while it is applied. */
    ReportBooking(FixServices fix, InboundMessage message, VenueReport report, ReportEntries reports) {
        this.fix = fix;
        services = fix.services;
        this.message = message;
        this.report = report;
        this.reports = reports;
        slots = fix.slots;
        state = fix.state;
        orders = state.orders;
        sentRequests = fix.sentRequests;
        absentOrders = fix.absentOrders;
        lifecycle = services.lifecycle();
        lostRequests = new LostRequests(fix);
    }

    int getSessionId() {
        return report.sessionId;
    }

    /** Records that the venue has processed {@code sentRequest}, and so has read every number up to its first slot. */
    void confirmRequest(int sentRequest) {
        slots.confirmAnswer(
                report.sessionId,
                sentRequests.get(sentRequest, SentRequestTable.FIRST_SLOT),
                sentRequests.get(sentRequest, SentRequestTable.LAST_SLOT));
    }

    /** Does nothing for {@code NO_ROW}. */
    void bookAnswer(int sentRequest, EventType type, Reason reason) {
        if (sentRequest == NO_ROW) {
            return;
        }
        int order = sentRequests.getOrder(sentRequest);
        long number = sentRequests.getNumber(sentRequest);
        confirmRequest(sentRequest);
        sentRequests.removeRequest(sentRequest);
        bookReport(order, number, type, reason);
    }

    void bookReport(int order, long requestNumber, EventType type, Reason reason) {
        prepareReport(order, requestNumber, type, reason);
        reports.applyNextReport(report);
    }

    /** The venue has consumed the order's slot before that of its cancel, and every earlier report is booked. */
    void endAbsentOrder(int order, int cancel, boolean isUnsent) {
        confirmRequest(cancel);
        if (sentRequests.findNewOrder(order) != NO_ROW) {
            absentOrders.recordAbsentOrder(order);
        }
        prepareReport(order, 0, EventType.CANCELED, message.reason);
        reports.observeReport(report);
        if (state.sessions.isSet(report.sessionId, SessionTable.HAS_BREAK)) {
            lifecycle.endOrder(order, EventType.CANCELED, Reason.VENUE_BREAK);
        } else if (isUnsent) {
            Reason reason = orders.getCancelReason(order);
            absentOrders.recordAbsentOrder(order);
            lifecycle.endUnsentOrder(order, reason == Reason.UNANSWERED_REQUEST ? Reason.UNSENT : reason);
        } else {
            lifecycle.endOrder(
                    order, EventType.CANCELED, isEndingOrders() ? Reason.DAY_EXPIRED : Reason.VENUE_UNSOLICITED);
        }
        retireEarlierRequests(order, cancel);
        lostRequests.retireRequest(cancel);
    }

    /**
     * Applies an answer to {@code cancel} that proves the end of an open order, if it omits CumQty and reports have been
     * discarded. The order then keeps its exposure, and awaits its final event, as a detached one does.
     */
    boolean tryAwaitFills(int order, int cancel) {
        int sessionId = report.sessionId;
        if (!message.hasOrderState
                || message.cumulativeQuantity != InboundMessage.ABSENT
                || !fix.sequencedSessions.isSet(sessionId, SequencedSessionTable.HAS_DISCARDED_REPORTS)) {
            return false;
        }
        new DetachedOrders(fix).recordOrder(order, true);
        new CarriedExposure(services).carryOrder(order);
        fix.sequencedSessions.setFlag(sessionId, SequencedSessionTable.HAS_REOPENED_ORDERS, true);
        retireEarlierRequests(order, cancel);
        bookAnswer(cancel, EventType.CANCEL_REJECTED, Reason.TOO_LATE);
        return true;
    }

    private void retireEarlierRequests(int order, int cancel) {
        lostRequests.rejectReplaces(report.sessionId, cancel);
        int newOrder = sentRequests.findNewOrder(order);
        if (newOrder != NO_ROW) {
            lostRequests.retireRequest(newOrder);
        }
    }

    /** The venue may have rejected or delayed the replace that {@code cancel} named, or applied one presumed lost. */
    boolean mayNameWrongVersion(int cancel, int order) {
        return sentRequests.isSet(cancel, SentRequestTable.FOLLOWS_REPLACE)
                || sentRequests.get(cancel, SentRequestTable.PREVIOUS_ID) != orders.getCurrentId(order);
    }

    boolean isEndingOrders() {
        return state.sessions.isSet(report.sessionId, SessionTable.IS_CLOSING) || isResynchronizing();
    }

    Reason getReason(Reason defaultReason) {
        return message.reason == Reason.NONE ? defaultReason : message.reason;
    }

    void raiseBreak(String problem) {
        services.alarms()
                .raiseBreak(report.sessionId, BreakCause.CONTRADICTORY_REPORT, message.sequenceNumber, problem);
    }

    void restateOrder(int order, long quantity, long price) {
        prepareReport(order, 0, EventType.REPLACED, Reason.NONE);
        reports.observeReport(report);
        lifecycle.restateOrder(order, quantity, price);
    }

    /** Returns whether the message's ClOrdID is one that {@code cancel} was sent with. A message may lack that field. */
    boolean namesCancel(int cancel) {
        long firstSlot = sentRequests.get(cancel, SentRequestTable.FIRST_SLOT);
        long slot = findNamedSlot(cancel);
        return slot >= firstSlot && slot <= sentRequests.get(cancel, SentRequestTable.LAST_SLOT);
    }

    /** Returns the slot of the cancel with the message's ClOrdID, the last one of {@code cancel} without that field, or -1. */
    long findNamedSlot(int cancel) {
        long requestId = message.requestId.getClientOrderId();
        if (!message.requestId.isPresent()) {
            return sentRequests.get(cancel, SentRequestTable.LAST_SLOT);
        }
        if (message.requestId.isGatewayCancelId()) {
            return requestId - fix.sequencedSessions.computeCancelId(report.sessionId, 0);
        }
        return requestId == state.getRequestId(sentRequests.getRequest(cancel))
                ? sentRequests.get(cancel, SentRequestTable.FIRST_SLOT)
                : -1;
    }

    /** Keeps or raises the reservation of an open order that the message contradicts, cancels it, and raises a break. */
    void disputeOrder(int order, long quantity, long price, String problem) {
        int position = orders.getInt(order, OrderTable.POSITION);
        raiseBreak("order " + orders.getCurrentId(order) + " of strategy " + orders.get(order, OrderTable.STRATEGY_ID)
                + " " + problem);
        lifecycle.disputeOrder(order, quantity, price);
        lifecycle.tryCancelOrder(order, Reason.VENUE_BREAK);
        services.allocations().reviewPosition(position);
    }

    /** Must precede the end of an open order with fills that no report has stated. */
    void keepUnsettledOrder(int order) {
        new CarriedExposure(services).keepUnsettledOrder(order);
    }

    /** Returns whether a gap may have hidden fills of the order that the message cancels without a CumQty. */
    boolean mayOmitDiscardedFills() {
        return message.type == InboundType.CANCELED
                && message.hasOrderState
                && message.cumulativeQuantity == InboundMessage.ABSENT
                && fix.sequencedSessions.isSet(report.sessionId, SequencedSessionTable.HAS_DISCARDED_REPORTS);
    }

    boolean isResynchronizing() {
        return state.sessions.isSet(report.sessionId, SessionTable.IS_RESYNC_REQUESTED);
    }

    private void prepareReport(int order, long requestNumber, EventType type, Reason reason) {
        report.tradingDay = state.group.getTradingDay();
        report.strategyId = orders.getInt(order, OrderTable.STRATEGY_ID);
        report.orderId = orders.get(order, OrderTable.ORDER_ID);
        report.requestNumber = requestNumber;
        report.typeCode = type.value();
        report.reasonCode = reason.value();
        // Without this flag, a report without a request number would be matched with a request that has no slot yet.
        report.hasOrderedAnswers = requestNumber == 0;
        message.copyDetails(services.events().attachVenueDetails(type));
    }
}
