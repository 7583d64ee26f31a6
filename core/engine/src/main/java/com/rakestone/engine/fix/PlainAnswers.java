package com.rakestone.engine.fix;

import static com.rakestone.engine.state.Strides.ORDERS;
import static com.rakestone.engine.state.Strides.REQUESTS;
import static com.rakestone.engine.state.Strides.SESSIONS;
import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.api.VenueQueue;
import com.rakestone.engine.order.EventPublisher;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.ReplaceChainTable;
import com.rakestone.engine.state.RequestTable;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.venue.ReportEntries;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Reason;

/**
 * Books a report that confirms its session's next request exactly as sent, without a search by its IDs. The state and
 * the events equal those of {@link SequencedReports}, which gets every other report. See journal/fix-report-runs.md.
 */
final class PlainAnswers {
    private final FixServices fix;
    private final State state;
    private final OrderTable orders;
    private final RequestTable requests;
    private final SentRequestTable sentRequests;
    private final InboundMessage message;
    private final ReportEntries reports;
    private final EventPublisher events;

    /** {@code message} holds each message while it is applied. */
    PlainAnswers(FixServices fix, InboundMessage message, ReportEntries reports) {
        this.fix = fix;
        this.message = message;
        this.reports = reports;
        state = fix.state;
        orders = state.orders;
        requests = state.requests;
        sentRequests = fix.sentRequests;
        events = fix.services.events();
    }

    /** Returns false, and changes nothing, unless the in-sequence report in the message is such an answer. */
    boolean tryApplyReport(int sessionId) {
        long number = requests.findNextNumber(
                sessionId,
                SessionTable.LAST_ANSWERED_NUMBER.get(state.sessions.getWords(), SESSIONS.getOffset(sessionId)));
        int request = number == VenueQueue.NO_REQUEST ? NO_ROW : requests.locateRow(sessionId, number);
        long[] requestWords = requests.getWords();
        int sentRequest = RequestTable.LAYER_ROW.getInt(requestWords, REQUESTS.getOffset(request));
        int order = RequestTable.ORDER.getInt(requestWords, REQUESTS.getOffset(request));
        if (sentRequest == NO_ROW || !isPlainOrder(order) || !reports.isPlainSession(sessionId) || hasRareState()) {
            return false;
        }
        long argument = RequestTable.ARGUMENT.get(requestWords, REQUESTS.getOffset(request));
        long slot = sentRequests.get(sentRequest, SentRequestTable.FIRST_SLOT);
        EventType type;
        switch (RequestTable.KIND.getInt(requestWords, REQUESTS.getOffset(request))) {
            case RequestTable.NEW -> type = acceptsOrder(order) ? EventType.ACCEPTED : EventType.NULL_VAL;
            case RequestTable.CANCEL ->
                type = confirmsCancel(sessionId, order, argument, slot) ? EventType.CANCELED : EventType.NULL_VAL;
            default -> type = confirmsReplace(order, (int) argument) ? EventType.REPLACED : EventType.NULL_VAL;
        }
        if (type == EventType.NULL_VAL || slot != sentRequests.get(sentRequest, SentRequestTable.LAST_SLOT)) {
            return false;
        }
        fix.slots.confirmAnswer(sessionId, slot, slot);
        sentRequests.removeRequest(sentRequest);
        message.copyDetails(events.attachVenueDetails(type));
        reports.applyPlainAnswer(sessionId, number, request, type);
        if (type != EventType.CANCELED && fix.venueOrderIds.isEnabled(sessionId)) {
            fix.venueOrderIds.observeReport(order, message);
        }
        return true;
    }

    /** These tables are empty unless a venue has been absent, or has contradicted itself. */
    private boolean hasRareState() {
        return (state.detachedOrders.size() > 0
                        && (isDetached(message.clientOrderId) || isDetached(message.originalId.getClientOrderId())))
                || !message.hasOrderState
                || message.isPossibleResend
                || message.tradingDay != state.group.getTradingDay();
    }

    private boolean isDetached(long clientOrderId) {
        return state.detachedOrders.findOrder(message.strategyId, message.tradingDay, clientOrderId) != NO_ROW;
    }

    /** A bust, a correction or a deferred end changes what the order's quantities must be. */
    private boolean isPlainOrder(int order) {
        long[] words = orders.getWords();
        long offset = ORDERS.getOffset(order);
        return OrderTable.IS_OPEN.isSet(words, offset)
                && OrderTable.STRATEGY_ID.get(words, offset) == message.strategyId
                && message.cumulativeQuantity == orders.getFilledQuantity(order)
                && (message.cumulativeQuantity == 0 || fix.fillAdjustments.findAdjustment(order) == NO_ROW)
                && (fix.deferredEnds.size() == 0 || fix.deferredEnds.findDeferredEnd(order) == NO_ROW);
    }

    private boolean acceptsOrder(int order) {
        long[] words = orders.getWords();
        long offset = ORDERS.getOffset(order);
        return message.type == InboundType.ACCEPTED
                && message.clientOrderId == OrderTable.ORDER_ID.get(words, offset)
                && message.leavesQuantity <= OrderTable.RESERVED_QUANTITY.get(words, offset);
    }

    /** The gateway's cancels of an order that may be unsent get another reason if they succeed. */
    private boolean confirmsCancel(int sessionId, int order, long cancelId, long slot) {
        long reasonCode = OrderTable.CANCEL_REASON.get(orders.getWords(), ORDERS.getOffset(order));
        return message.type == InboundType.CANCELED
                && !message.hasWorkingQuantity()
                && message.originalId.isStrategyId()
                && message.clientOrderId == orders.getCurrentId(order)
                && OrderTable.UNANSWERED_COUNT.get(orders.getWords(), ORDERS.getOffset(order)) == 1
                && (cancelId == 0
                        ? message.requestId.isGatewayCancelId()
                                && message.requestId.getClientOrderId()
                                        == fix.sequencedSessions.computeCancelId(sessionId, slot)
                                && !SequencedReports.statesUnsentOrder(Reason.get((short) reasonCode))
                        : message.requestId.isStrategyId()
                                && message.requestId.getClientOrderId() == cancelId
                                && reasonCode == Reason.CANCEL_REQUESTED.value());
    }

    /** An earlier request of the order needs its own answer first, and a refused cancel a repetition afterwards. */
    private boolean confirmsReplace(int order, int alias) {
        long openQuantity = state.replaceChains.get(alias, ReplaceChainTable.QUANTITY) - message.cumulativeQuantity;
        return message.type == InboundType.REPLACED
                && message.clientOrderId == state.replaceChains.get(alias, ReplaceChainTable.CLIENT_ORDER_ID)
                && openQuantity > 0
                && message.leavesQuantity == openQuantity
                && !orders.isDisputed(order)
                && (orders.get(order, OrderTable.UNANSWERED_COUNT) == 1
                        || (sentRequests.findNewOrder(order) == NO_ROW
                                && !sentRequests.isSet(sentRequests.findCancel(order), SentRequestTable.IS_REFUSED)));
    }
}
