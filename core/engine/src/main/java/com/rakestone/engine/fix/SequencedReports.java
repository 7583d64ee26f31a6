package com.rakestone.engine.fix;

import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.order.OrderLifecycle;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.RequestTable;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.venue.JournalRestore;
import com.rakestone.engine.venue.ReportEntries;
import com.rakestone.protocol.FixOrderId;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.OrderKeys;
import com.rakestone.protocol.VenueReport;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.VenueOrderStatus;

/** Matches the in-sequence reports and rejects of sequenced sessions with their orders and requests, and books them. */
final class SequencedReports {
    private final VenueReport report = new VenueReport();
    private final FixServices fix;
    private final ReportBooking booking;
    private final CancelRejects cancelRejects;
    private final OrderStateChecks stateChecks;
    private final ReopenedOrders reopenedOrders;
    private final ExecutedOrders executedOrders;
    private final State state;
    private final OrderTable orders;
    private final SentRequestTable sentRequests;
    private final AbsentOrderTable absentOrders;
    private final OrderLifecycle lifecycle;
    private final InboundMessage message;
    private final JournalRestore restore;
    private final Slots slots;
    private final LostRequests lostRequests;
    private final DetachedOrders detachedOrders;
    private final SequencedExecutions executions;

    /** {@code message} holds each message while it is applied. */
    SequencedReports(FixServices fix, InboundMessage message, ReportEntries reports, JournalRestore restore) {
        this.fix = fix;
        this.message = message;
        this.restore = restore;
        slots = fix.slots;
        state = fix.state;
        orders = state.orders;
        sentRequests = fix.sentRequests;
        absentOrders = fix.absentOrders;
        lifecycle = fix.services.lifecycle();
        lostRequests = new LostRequests(fix);
        detachedOrders = new DetachedOrders(fix);
        executions = new SequencedExecutions(fix, message, reports);
        report.message = message;
        booking = new ReportBooking(fix, message, report, reports);
        cancelRejects = new CancelRejects(fix, message, booking);
        stateChecks = new OrderStateChecks(fix, message, booking);
        executedOrders = new ExecutedOrders(fix);
        reopenedOrders = new ReopenedOrders(fix, message, booking);
    }

    void applyReport(int sessionId) {
        if (message.isExecution() || (mayNameOnlyCancel() && !detachedOrders.tryResolveId(message))) {
            executions.resolveOrderId(sessionId);
        }
        int order = findOrder(sessionId);
        report.sessionId = sessionId;
        report.tradingDay = message.tradingDay;
        report.strategyId = message.strategyId;
        report.orderId = message.clientOrderId;
        report.typeCode = EventType.ACCEPTED.value();
        if (isUnknownRequest(order)) {
            restore.checkSession(sessionId, Long.MAX_VALUE);
        }
        restore.inspectReport(report);
        // After a restore, only a report may show that the day has had requests, and so its sequence reset.
        if (state.group.getTradingDay() == message.tradingDay) {
            fix.sequencedSessions.set(sessionId, SequencedSessionTable.LAST_REQUEST_DAY, message.tradingDay);
        }
        if (order != NO_ROW && impliesAcceptance(message.type)) {
            acceptOrder(order);
        }
        if (order == NO_ROW && isReportOfAbsentOrder()) {
            booking.raiseBreak("order " + message.clientOrderId + " of strategy " + message.strategyId
                    + " is live, after its cancel was rejected as unknown");
        }
        if (order == NO_ROW) {
            detachedOrders.applyReport(sessionId, message);
            checkTradingDay();
        }
        long orderId = orders.get(order, OrderTable.ORDER_ID);
        boolean wasOpen = orders.isSet(order, OrderTable.IS_OPEN);
        boolean isRepeated = message.isPossibleResend;
        if (message.isExecution()) {
            isRepeated = !executions.applyExecution(sessionId, order);
        } else if (order != NO_ROW) {
            applyOrderReport(order);
        } else if (!state.isEndedDay(message.tradingDay) && !isUsedId()) {
            booking.raiseBreak("it names client order ID " + message.clientOrderId + " of strategy "
                    + message.strategyId + ", which the journal lacks");
        }
        if (!isRepeated) {
            int bookedOrder = order == NO_ROW ? NO_ROW : orders.findRow(message.strategyId, orderId);
            detachedOrders.deleteEndedVersion(sessionId, message);
            reopenedOrders.checkReport(
                    bookedOrder, wasOpen, message.isExecution() ? executions.getOrderKey() : OrderKeys.NONE);
            stateChecks.checkOrder(bookedOrder);
        }
        if (fix.venueOrderIds.isEnabled(sessionId)) {
            fix.venueOrderIds.observeReport(
                    order == NO_ROW ? NO_ROW : orders.findRow(message.strategyId, orderId), message);
        }
    }

    /** Returns false unless the rejected slot has an unanswered request. */
    boolean tryApplyMessageReject(int sessionId) {
        int row = fix.slots.findRow(sessionId, message.argument);
        if (detachedOrders.tryApplyMessageReject(sessionId, row, message.argument)) {
            return true;
        }
        int sentRequest =
                sentRequests.findByNumber(sessionId, fix.outboundSlots.get(row, OutboundSlotTable.REQUEST_NUMBER));
        if (row == NO_ROW) {
            // The answer to a later request has confirmed the slot.
            sentRequest = lostRequests.findByFirstSlot(sessionId, message.argument);
        }
        if (sentRequest == NO_ROW) {
            return false;
        }
        report.sessionId = sessionId;
        int kind = sentRequests.getKind(sentRequest);
        int order = sentRequests.getOrder(sentRequest);
        if (kind == RequestTable.CANCEL) {
            cancelRejects.applyMessageReject(sentRequest);
        } else if (message.argument < fix.sequencedSessions.get(sessionId, SequencedSessionTable.RESEND_END_SLOT)) {
            // The venue may have rejected only the second copy.
            lostRequests.cancelOrder(sentRequest);
        } else if (kind == RequestTable.REPLACE) {
            answerReplace(sentRequest, EventType.REPLACE_REJECTED, Reason.VENUE_REJECTED);
        } else if (orders.isSet(order, OrderTable.IS_OPEN)) {
            booking.bookAnswer(sentRequest, EventType.REJECTED, Reason.VENUE_REJECTED);
        }
        return true;
    }

    /** A report that answers no request repeats an earlier one, or follows a timeout. It changes nothing. */
    private void applyOrderReport(int order) {
        switch (message.type) {
            case PENDING -> markPending(sentRequests.findNewOrder(order));
            case REJECTED -> rejectOrder(order, sentRequests.findNewOrder(order));
            case DUPLICATE_ORDER -> {
                int newOrder = sentRequests.findNewOrder(order);
                if (newOrder != NO_ROW) {
                    lostRequests.cancelOrder(newOrder);
                }
            }
            case CANCELED -> cancelOrder(order);
            case CANCEL_REJECTED -> cancelRejects.applyReject(order);
            case STATUS -> applyPendingStatus(order);
            case REPLACED ->
                answerReplace(sentRequests.findReplace(order, message.clientOrderId), EventType.REPLACED, Reason.NONE);
            case REPLACE_REJECTED -> {
                if (message.orderStatus == VenueOrderStatus.PENDING_NEW && message.reason != Reason.UNKNOWN_ORDER) {
                    markPending(sentRequests.findNewOrder(order));
                }
                answerReplace(
                        sentRequests.findReplace(order, message.clientOrderId),
                        EventType.REPLACE_REJECTED,
                        booking.getReason(Reason.VENUE_REJECTED));
            }
            case RESTATED -> stateChecks.restateOrder(order);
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
            booking.bookAnswer(sentRequests.findNewOrder(order), EventType.ACCEPTED, Reason.NONE);
        }
    }

    private void markPending(int sentRequest) {
        if (sentRequest != NO_ROW) {
            sentRequests.setFlag(sentRequest, SentRequestTable.HAS_REPORT, true);
            booking.confirmRequest(sentRequest);
        }
    }

    private void applyPendingStatus(int order) {
        if (!message.requestId.isPresent()) {
            return;
        }
        if (message.orderStatus == VenueOrderStatus.PENDING_REPLACE && message.requestId.isStrategyId()) {
            markPending(sentRequests.findReplace(order, message.requestId.getClientOrderId()));
        } else if (message.orderStatus == VenueOrderStatus.PENDING_CANCEL) {
            cancelRejects.applyPendingCancel(order);
        }
    }

    /** Does nothing for {@code NO_ROW}. */
    private void answerReplace(int replace, EventType type, Reason reason) {
        if (replace == NO_ROW) {
            return;
        }
        int order = sentRequests.getOrder(replace);
        int cancel = sentRequests.findCancel(order);
        booking.bookAnswer(replace, type, reason);
        if (cancel != NO_ROW) {
            cancelRejects.repeatAfterReplaces(cancel);
        }
    }

    private void rejectOrder(int order, int newOrder) {
        if (!orders.isSet(order, OrderTable.IS_OPEN)) {
            return;
        }
        boolean namesOrder = message.clientOrderId == orders.get(order, OrderTable.ORDER_ID)
                || message.clientOrderId == orders.getCurrentId(order);
        if (namesOrder && !stateChecks.checkReject(order)) {
            markPending(message.hasOpenStatus() ? newOrder : NO_ROW);
        } else if (newOrder != NO_ROW && namesOrder) {
            booking.bookAnswer(newOrder, EventType.REJECTED, booking.getReason(Reason.VENUE_REJECTED));
        } else if (namesOrder) {
            booking.bookReport(order, 0, EventType.CANCELED, booking.getReason(Reason.VENUE_REJECTED));
        } else {
            answerReplace(
                    sentRequests.findReplace(order, message.clientOrderId),
                    EventType.REPLACE_REJECTED,
                    booking.getReason(Reason.VENUE_REJECTED));
        }
    }

    private void cancelOrder(int order) {
        if (!orders.isSet(order, OrderTable.IS_OPEN)) {
            return;
        }
        int cancel = sentRequests.findCancel(order);
        boolean isAnswer = cancel != NO_ROW
                && (message.requestId.isPresent() ? booking.namesCancel(cancel) : message.reason == Reason.NONE);
        if (isAnswer && !message.hasWorkingQuantity() && booking.tryAwaitFills(order, cancel)) {
            return;
        }
        if (!stateChecks.checkCancel(order, isAnswer)) {
            if (isAnswer) {
                cancelRejects.applyIneffectiveAnswer(order);
            }
            return;
        }
        Reason endReason = stateChecks.getEndReason(order);
        if (cancel == NO_ROW && endReason == Reason.VENUE_UNSOLICITED) {
            endReason = fix.services.massCancels().selectEndReason(order);
            endReason = statesUnsentOrder(endReason) ? Reason.UNANSWERED_REQUEST : endReason;
        }
        if (!isAnswer && (cancel == NO_ROW || endReason != Reason.VENUE_UNSOLICITED)) {
            booking.bookReport(order, 0, EventType.CANCELED, endReason);
            return;
        }
        if (statesUnsentOrder(orders.getCancelReason(order))) {
            lifecycle.setCancelReason(order, Reason.UNANSWERED_REQUEST);
        }
        if (!isAnswer) {
            // The venue confirms cancels under the order's ID, or has not read this one and will still reject it.
            sentRequests.setFlag(cancel, SentRequestTable.HAS_REPORT, true);
            booking.bookReport(order, 0, EventType.CANCELED, orders.getCancelReason(order));
            slots.confirmFullWindow(report.sessionId);
            return;
        }
        lostRequests.rejectReplaces(report.sessionId, cancel);
        // Without its replaces, the order may have no quantity left.
        boolean isOpen = orders.isSet(order, OrderTable.IS_OPEN);
        booking.bookAnswer(
                cancel,
                isOpen ? EventType.CANCELED : EventType.CANCEL_REJECTED,
                isOpen ? Reason.NONE : Reason.TOO_LATE);
    }

    /** Returns whether {@code reason} states that its order never reached the venue. */
    static boolean statesUnsentOrder(Reason reason) {
        return reason == Reason.SEND_DEADLINE || reason == Reason.HALTED || reason == Reason.UNSENT;
    }

    private boolean mayNameOnlyCancel() {
        return (message.type == InboundType.CANCELED || message.type == InboundType.CANCEL_REJECTED)
                && message.hasOrderState
                && !message.originalId.isStrategyId();
    }

    /** Some venues put the ID of a pending cancel in the ClOrdID of every report. */
    private int findOrder(int sessionId) {
        int order = executedOrders.findLiveOrder(sessionId, message);
        FixOrderId originalId = message.originalId;
        if (order != NO_ROW
                || !originalId.isStrategyId()
                || originalId.getStrategyId() != message.strategyId
                || message.type == InboundType.REPLACED
                || message.type == InboundType.REPLACE_REJECTED) {
            return order;
        }
        long clientOrderId = message.clientOrderId;
        message.clientOrderId = originalId.getClientOrderId();
        order = executedOrders.findLiveOrder(sessionId, message);
        message.clientOrderId = order == NO_ROW ? clientOrderId : message.clientOrderId;
        return order;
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
                && absentOrders.isAbsentOrder(message.strategyId, message.clientOrderId);
    }

    /** A foreign ClOrdID of 19 digits can be decoded as an order of a day on which this group never traded. */
    private void checkTradingDay() {
        if (message.hasOrderState
                && message.tradingDay < state.group.getTradingDay()
                && message.tradingDay > state.group.getInt(GroupTable.LAST_UNRECORDED_DAY)
                && !state.usedDays.containsId(message.tradingDay)) {
            booking.raiseBreak(
                    "its ClOrdID " + FixOrderId.format(message.tradingDay, message.strategyId, message.clientOrderId)
                            + " is of no trading day of this group");
        }
    }

    private boolean isUsedId() {
        return state.strategies.isUsedId(message.strategyId, message.clientOrderId);
    }
}
