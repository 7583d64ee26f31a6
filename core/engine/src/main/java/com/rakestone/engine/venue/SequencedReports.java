package com.rakestone.engine.venue;

import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.order.OrderLifecycle;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.OutboundSlotTable;
import com.rakestone.engine.state.RequestTable;
import com.rakestone.engine.state.SentRequestTable;
import com.rakestone.engine.state.SequencedSessionTable;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.state.StrategyTable;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.VenueReport;
import com.rakestone.protocol.sbe.BreakCause;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Reason;

/** Matches the in-sequence reports and rejects of sequenced sessions with their orders and requests, and books them. */
final class SequencedReports {
    private final VenueReport report = new VenueReport();
    private final EngineServices services;
    private final State state;
    private final OrderTable orders;
    private final SentRequestTable sentRequests;
    private final OrderLifecycle lifecycle;
    private final InboundMessage message;
    private final ReportEntries reports;
    private final JournalRestore restore;
    private final Slots slots;
    private final LostRequests lostRequests;
    private final DetachedOrders detachedOrders;
    private final SequencedExecutions executions;

    /** {@code message} holds each message while it is applied. */
    SequencedReports(
            EngineServices services,
            InboundMessage message,
            ReportEntries reports,
            JournalRestore restore,
            Slots slots) {
        this.services = services;
        this.message = message;
        this.reports = reports;
        this.restore = restore;
        this.slots = slots;
        state = services.state();
        orders = state.orders;
        sentRequests = state.sentRequests;
        lifecycle = services.lifecycle();
        lostRequests = new LostRequests(services, slots);
        detachedOrders = new DetachedOrders(services);
        executions = new SequencedExecutions(services, message, reports);
        report.message = message;
    }

    void applyReport(int sessionId) {
        if (message.isExecution()) {
            executions.resolveOrderId(sessionId);
        }
        report.sessionId = sessionId;
        report.tradingDay = message.tradingDay;
        report.strategyId = message.strategyId;
        report.orderId = message.clientOrderId;
        report.typeCode = EventType.ACCEPTED.value();
        int order = findOrder();
        if (isUnknownRequest(order)) {
            restore.checkSession(sessionId, Long.MAX_VALUE);
        }
        restore.inspectReport(report);
        // After a restore, the report may have started its day, whose numbers must not be reset again.
        if (state.group.getTradingDay() == message.tradingDay) {
            state.sequencedSessions.set(sessionId, SequencedSessionTable.LAST_REQUEST_DAY, message.tradingDay);
        }
        if (order != NO_ROW && impliesAcceptance(message.type)) {
            acceptOrder(order);
        }
        if (order == NO_ROW && isReportOfAbsentOrder()) {
            raiseBreak("order " + message.clientOrderId + " of strategy " + message.strategyId
                    + " is live, after its cancel was rejected as unknown");
        }
        if (order == NO_ROW) {
            detachedOrders.applyReport(sessionId, message);
        }
        if (message.isExecution()) {
            executions.applyExecution(sessionId, order);
        } else if (order != NO_ROW) {
            applyOrderReport(order);
        } else if (message.tradingDay >= state.group.getTradingDay() && !isUsedId()) {
            raiseBreak("it names client order ID " + message.clientOrderId + " of strategy " + message.strategyId
                    + ", which the journal lacks");
        }
    }

    /** Returns false unless the rejected slot is unconfirmed and has a request. */
    boolean tryApplyMessageReject(int sessionId) {
        int row = state.outboundSlots.findRow(sessionId, message.argument);
        int sentRequest =
                sentRequests.findByNumber(sessionId, state.outboundSlots.get(row, OutboundSlotTable.REQUEST_NUMBER));
        if (sentRequest == NO_ROW) {
            return false;
        }
        report.sessionId = sessionId;
        int kind = sentRequests.getKind(sentRequest);
        int order = sentRequests.getOrder(sentRequest);
        if (kind == RequestTable.CANCEL) {
            applyCancelRefusal(sentRequest, Reason.VENUE_REJECTED);
        } else if (message.argument < state.sequencedSessions.get(sessionId, SequencedSessionTable.RESEND_END_SLOT)) {
            // The venue may have rejected only the second copy.
            lostRequests.cancelOrder(sentRequest);
        } else if (kind == RequestTable.REPLACE) {
            bookAnswer(sentRequest, EventType.REPLACE_REJECTED, Reason.VENUE_REJECTED);
        } else if (orders.isSet(order, OrderTable.IS_OPEN)) {
            bookAnswer(sentRequest, EventType.REJECTED, Reason.VENUE_REJECTED);
        }
        return true;
    }

    /** A report that answers no request repeats an earlier one, or follows a timeout. It changes nothing. */
    private void applyOrderReport(int order) {
        int newOrder = sentRequests.findNewOrder(order);
        switch (message.type) {
            case PENDING -> markPending(newOrder);
            case REJECTED -> rejectOrder(order, newOrder);
            case DUPLICATE_ORDER -> {
                if (newOrder != NO_ROW) {
                    lostRequests.cancelOrder(newOrder);
                }
            }
            case CANCELED -> cancelOrder(order);
            case CANCEL_REJECTED -> rejectCancel(order, newOrder);
            case REPLACED ->
                bookAnswer(sentRequests.findReplace(order, message.clientOrderId), EventType.REPLACED, Reason.NONE);
            case REPLACE_REJECTED ->
                bookAnswer(
                        sentRequests.findReplace(order, message.clientOrderId),
                        EventType.REPLACE_REJECTED,
                        getReason(Reason.VENUE_REJECTED));
            case RESTATED -> restateOrder(order);
            default -> {}
        }
    }

    /** Some venues send no acceptance before an order's first execution or cancel. */
    private static boolean impliesAcceptance(InboundType type) {
        return switch (type) {
            case ACCEPTED, FILLED, CANCELED, REPLACED, RESTATED -> true;
            default -> false;
        };
    }

    private void acceptOrder(int order) {
        if (orders.isSet(order, OrderTable.IS_OPEN)) {
            bookAnswer(sentRequests.findNewOrder(order), EventType.ACCEPTED, Reason.NONE);
        }
    }

    private void markPending(int newOrder) {
        if (newOrder != NO_ROW) {
            sentRequests.setFlag(newOrder, SentRequestTable.HAS_REPORT, true);
            slots.confirmSlot(report.sessionId, sentRequests.get(newOrder, SentRequestTable.FIRST_SLOT));
        }
    }

    private void rejectOrder(int order, int newOrder) {
        if (!orders.isSet(order, OrderTable.IS_OPEN)) {
            return;
        }
        if (newOrder != NO_ROW) {
            bookAnswer(newOrder, EventType.REJECTED, getReason(Reason.VENUE_REJECTED));
        } else if (message.clientOrderId == orders.get(order, OrderTable.ORDER_ID)) {
            bookReport(order, 0, EventType.CANCELED, getReason(Reason.VENUE_REJECTED));
        } else {
            bookAnswer(
                    sentRequests.findReplace(order, message.clientOrderId),
                    EventType.REPLACE_REJECTED,
                    getReason(Reason.VENUE_REJECTED));
        }
    }

    private void cancelOrder(int order) {
        if (!orders.isSet(order, OrderTable.IS_OPEN)) {
            return;
        }
        int cancel = sentRequests.findCancel(order);
        if (cancel == NO_ROW || message.reason != Reason.NONE) {
            bookReport(order, 0, EventType.CANCELED, getReason(Reason.VENUE_UNSOLICITED));
            return;
        }
        Reason reason = orders.getCancelReason(order);
        if (reason == Reason.SEND_DEADLINE || reason == Reason.HALTED || reason == Reason.UNSENT) {
            // These reasons state that the order never reached the venue.
            lifecycle.setCancelReason(order, Reason.UNANSWERED_REQUEST);
        }
        lostRequests.rejectReplaces(report.sessionId, cancel);
        // Without its replaces, the order may have no quantity left.
        boolean isOpen = orders.isSet(order, OrderTable.IS_OPEN);
        bookAnswer(
                cancel,
                isOpen ? EventType.CANCELED : EventType.CANCEL_REJECTED,
                isOpen ? Reason.NONE : Reason.TOO_LATE);
    }

    private void rejectCancel(int order, int newOrder) {
        int cancel = sentRequests.findCancel(order);
        if (cancel == NO_ROW) {
            return;
        }
        boolean isOpen = orders.isSet(order, OrderTable.IS_OPEN);
        boolean isUnknown = message.reason == Reason.UNKNOWN_ORDER;
        boolean isFinishedAtVenue = isUnknown || message.reason == Reason.TOO_LATE;
        if (isOpen && isUnknown && newOrder != NO_ROW && !sentRequests.isSet(newOrder, SentRequestTable.HAS_REPORT)) {
            endAbsentOrder(order, cancel, true);
        } else if (isOpen && mayNameWrongVersion(cancel, order)) {
            slots.repeatCancel(report.sessionId, cancel);
        } else if (!isFinishedAtVenue || (isUnknown && newOrder != NO_ROW && !isEndingOrders())) {
            // A venue may not know an order that it has reported as pending.
            applyCancelRefusal(cancel, getReason(Reason.VENUE_REJECTED));
        } else {
            lostRequests.rejectReplaces(report.sessionId, cancel);
            // Without its replaces, the order may be filled.
            if (isEndingOrders() && orders.isSet(order, OrderTable.IS_OPEN)) {
                endAbsentOrder(order, cancel, false);
            } else {
                bookAnswer(cancel, EventType.CANCEL_REJECTED, message.reason);
            }
        }
    }

    /** The venue may have rejected or delayed the replace that {@code cancel} named, or applied one presumed lost. */
    private boolean mayNameWrongVersion(int cancel, int order) {
        return sentRequests.isSet(cancel, SentRequestTable.FOLLOWS_REPLACE)
                || sentRequests.get(cancel, SentRequestTable.PREVIOUS_ID) != orders.getCurrentId(order);
    }

    /**
     * The order may still be open at the venue. No strategy learns of the reject of the gateway's own cancel, such as a
     * kill's, so that cancel stays unanswered and the report timeout repeats it. A close or a resync repeats its own.
     */
    private void applyCancelRefusal(int cancel, Reason reason) {
        int order = sentRequests.getOrder(cancel);
        if (!orders.isSet(order, OrderTable.IS_OPEN) || isEndingOrders()) {
            bookAnswer(cancel, EventType.CANCEL_REJECTED, reason);
        } else if (state.getRequestId(sentRequests.getRequest(cancel)) != 0) {
            bookAnswer(cancel, EventType.CANCEL_REJECTED, reason);
            services.kills().cancelIfKilled(order);
        }
    }

    /** The venue has consumed the order's slot before that of its cancel, and every earlier report is booked. */
    private void endAbsentOrder(int order, int cancel, boolean isUnsent) {
        slots.confirmSlot(report.sessionId, sentRequests.get(cancel, SentRequestTable.FIRST_SLOT));
        prepareReport(order, 0, EventType.CANCELED, message.reason);
        reports.observeReport(report);
        if (state.sessions.isSet(report.sessionId, SessionTable.HAS_BREAK)) {
            lifecycle.endOrder(order, EventType.CANCELED, Reason.VENUE_BREAK);
        } else if (isUnsent) {
            Reason reason = orders.getCancelReason(order);
            sentRequests.recordAbsentOrder(order);
            lifecycle.endUnsentOrder(order, reason == Reason.UNANSWERED_REQUEST ? Reason.UNSENT : reason);
        } else {
            lifecycle.endOrder(order, EventType.CANCELED, Reason.DAY_EXPIRED);
        }
        lostRequests.rejectReplaces(report.sessionId, cancel);
        int newOrder = sentRequests.findNewOrder(order);
        if (newOrder != NO_ROW) {
            lostRequests.retireRequest(newOrder);
        }
        lostRequests.retireRequest(cancel);
    }

    /** No limit has checked terms that raise the exposure, so such an order is canceled instead. */
    private void restateOrder(int order) {
        long oldQuantity = orders.get(order, OrderTable.QUANTITY);
        long oldPrice = orders.get(order, OrderTable.PRICE);
        long quantity = message.quantity > 0 ? message.quantity : oldQuantity;
        long price = message.price > 0 ? message.price : oldPrice;
        if (!orders.isSet(order, OrderTable.IS_OPEN) || (quantity == oldQuantity && price == oldPrice)) {
            return;
        }
        if (quantity > oldQuantity || (orders.isSell(order) ? price < oldPrice : price > oldPrice)) {
            raiseBreak("it restates client order ID " + message.clientOrderId + " of strategy " + message.strategyId
                    + " to a higher quantity or a more aggressive price");
            lifecycle.tryCancelOrder(order, Reason.VENUE_BREAK);
            return;
        }
        prepareReport(order, 0, EventType.REPLACED, Reason.NONE);
        reports.observeReport(report);
        lifecycle.restateOrder(order, quantity, price);
    }

    /** Does nothing for {@code NO_ROW}. */
    private void bookAnswer(int sentRequest, EventType type, Reason reason) {
        if (sentRequest == NO_ROW) {
            return;
        }
        int order = sentRequests.getOrder(sentRequest);
        long number = sentRequests.get(sentRequest, SentRequestTable.REQUEST_NUMBER);
        slots.confirmSlot(report.sessionId, sentRequests.get(sentRequest, SentRequestTable.FIRST_SLOT));
        sentRequests.removeRequest(sentRequest);
        bookReport(order, number, type, reason);
    }

    private void bookReport(int order, long requestNumber, EventType type, Reason reason) {
        prepareReport(order, requestNumber, type, reason);
        reports.applyNextReport(report);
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
        services.events().attachVenueDetails(type, message);
    }

    private int findOrder() {
        if (message.tradingDay != state.group.getTradingDay()) {
            return NO_ROW;
        }
        int order = orders.findRow(message.strategyId, message.clientOrderId);
        if (order == NO_ROW) {
            order = state.replaceChainIndex.findOrder(message.strategyId, message.clientOrderId);
        }
        return orders.getInt(order, OrderTable.SESSION_ID) == report.sessionId ? order : NO_ROW;
    }

    /** Returns whether the venue answers a new order to which this journal has given no slot. */
    private boolean isUnknownRequest(int order) {
        return state.sessions.isSet(report.sessionId, SessionTable.FIRST_UNKNOWN_NUMBER)
                && (message.type == InboundType.ACCEPTED || message.type == InboundType.REJECTED)
                && (order == NO_ROW
                        ? message.tradingDay == state.group.getTradingDay() && !isUsedId()
                        : slots.isAwaitingSlot(report.sessionId, order));
    }

    private boolean isReportOfAbsentOrder() {
        return (message.type == InboundType.PENDING || impliesAcceptance(message.type))
                && message.tradingDay == state.group.getTradingDay()
                && sentRequests.isAbsentOrder(message.strategyId, message.clientOrderId);
    }

    private boolean isUsedId() {
        return state.strategies.isConfigured(message.strategyId)
                && message.clientOrderId
                        <= state.strategies.get(message.strategyId, StrategyTable.HIGHEST_CLIENT_ORDER_ID);
    }

    private boolean isEndingOrders() {
        return state.sessions.isSet(report.sessionId, SessionTable.IS_CLOSING)
                || state.sessions.isSet(report.sessionId, SessionTable.IS_RESYNC_REQUESTED);
    }

    private Reason getReason(Reason defaultReason) {
        return message.reason == Reason.NONE ? defaultReason : message.reason;
    }

    private void raiseBreak(String problem) {
        services.alarms()
                .raiseBreak(report.sessionId, BreakCause.CONTRADICTORY_REPORT, message.sequenceNumber, problem);
    }
}
