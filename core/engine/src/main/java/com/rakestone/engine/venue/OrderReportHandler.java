package com.rakestone.engine.venue;

import static com.rakestone.engine.order.EventPublisher.NO_REASON;
import static com.rakestone.engine.state.OrderTable.IS_OPEN;
import static com.rakestone.engine.state.Strides.ORDERS;
import static com.rakestone.engine.state.Strides.SESSIONS;
import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.api.VenueQueue;
import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.order.EventPublisher;
import com.rakestone.engine.order.OrderLifecycle;
import com.rakestone.engine.state.Alarms;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.ReplaceChainTable;
import com.rakestone.engine.state.RequestTable;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.protocol.EventHistory;
import com.rakestone.protocol.EventRecord;
import com.rakestone.protocol.VenueReport;
import com.rakestone.protocol.sbe.BreakCause;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;

/** Books a venue's answers and unsolicited cancels. A method returns false if the report contradicts the journal. */
public final class OrderReportHandler {
    /** Bounds the work of an answer without a request number, and so how many requests it can overtake. */
    private static final int MAX_SEARCHED_REQUEST_COUNT = 1024;

    private static final int REPLACE_REJECTED = EventType.REPLACE_REJECTED.value();

    private final State state;
    private final OrderTable orders;
    private final RequestTable requests;
    private final SessionHandler sessionHandler;
    private final EventPublisher events;
    private final OrderLifecycle lifecycle;
    private final Alarms alarms;
    private final ColdStartCheck coldStartCheck;
    private final SessionOrders sessionOrders;
    private final DetachedOutcomes detachedOutcomes;

    public OrderReportHandler(EngineServices services, SessionHandler sessionHandler) {
        this.sessionHandler = sessionHandler;
        state = services.state();
        orders = state.orders;
        requests = state.requests;
        events = services.events();
        lifecycle = services.lifecycle();
        alarms = services.alarms();
        coldStartCheck = new ColdStartCheck(
                services.state().group, services.state().sessions, services.state().shared, services.context());
        sessionOrders = new SessionOrders(services);
        detachedOutcomes = new DetachedOutcomes(services);
    }

    public void applyReport(VenueReport report) {
        if (report.typeCode == EventRecord.REPLACED || report.typeCode == REPLACE_REJECTED) {
            detachedOutcomes.applyReplaceAnswer(report);
        }
        boolean isConsistent = report.tradingDay == state.group.getTradingDay() && bookReport(report);
        if (!isConsistent) {
            handleUnmatchedReport(report);
        }
    }

    /** A direct cancel's report names no order, and a detached session's reports name deleted ones. */
    private void handleUnmatchedReport(VenueReport report) {
        coldStartCheck.recordReportedDay(report.tradingDay);
        if (report.getType() == EventType.SESSION_DOWN) {
            sessionHandler.applyDirectCancel(report.sessionId);
        } else if (!state.sessions.isSet(report.sessionId, SessionTable.IS_DETACHED)) {
            alarms.raiseBreak(report.sessionId, BreakCause.CONTRADICTORY_REPORT, report.sequence);
        }
    }

    private boolean bookReport(VenueReport report) {
        if (!report.hasOrderedAnswers) {
            return bookUnorderedReport(report);
        }
        return report.requestNumber == 0 ? bookUnsolicitedCancel(report) : bookAnswer(report, report.requestNumber);
    }

    /** Such a venue may also repeat an ACCEPTED. */
    private boolean bookUnorderedReport(VenueReport report) {
        long number = report.requestNumber == 0 ? findAnsweredNumber(report) : report.requestNumber;
        if (requests.findRow(report.sessionId, number) != NO_ROW) {
            return bookAnswer(report, number);
        }
        return report.getType() == EventType.ACCEPTED || bookUnsolicitedCancel(report);
    }

    /** Returns the order's oldest request of the answered kind, among the session's oldest; or NO_REQUEST. */
    private long findAnsweredNumber(VenueReport report) {
        int order = orders.findRow(report.strategyId, report.orderId);
        int remainingCount = orders.getInt(order, OrderTable.UNANSWERED_COUNT);
        long number = requests.findNextNumber(report.sessionId, 0);
        for (int count = 0;
                count < MAX_SEARCHED_REQUEST_COUNT && remainingCount > 0 && number != VenueQueue.NO_REQUEST;
                count++) {
            int request = requests.findRow(report.sessionId, number);
            if (requests.getInt(request, RequestTable.ORDER) == order) {
                if (requests.getInt(request, RequestTable.KIND) == getAnsweredKind(report.getType())) {
                    return number;
                }
                remainingCount--;
            }
            number = requests.findNextNumber(report.sessionId, number);
        }
        return VenueQueue.NO_REQUEST;
    }

    private boolean bookUnsolicitedCancel(VenueReport report) {
        int order = orders.findRow(report.strategyId, report.orderId);
        return report.getType() == EventType.CANCELED
                && orders.getInt(order, OrderTable.SESSION_ID) == report.sessionId
                && endOrder(order, EventType.CANCELED, report.getReason());
    }

    private boolean bookAnswer(VenueReport report, long number) {
        EventType type = report.getType();
        int sessionId = report.sessionId;

        int request = requests.findRow(sessionId, number);
        int order = requests.getInt(request, RequestTable.ORDER);
        if (request == NO_ROW
                || orders.get(order, OrderTable.ORDER_ID) != report.orderId
                || orders.getInt(order, OrderTable.STRATEGY_ID) != report.strategyId
                || getAnsweredKind(type) != requests.getInt(request, RequestTable.KIND)) {
            return false;
        }
        long lastAnsweredNumber =
                SessionTable.LAST_ANSWERED_NUMBER.get(state.sessions.getWords(), SESSIONS.getOffset(sessionId));
        boolean isInRequestOrder = !report.hasOrderedAnswers
                || number == lastAnsweredNumber + 1
                || number == requests.findNextNumber(sessionId, lastAnsweredNumber);
        Reason reason = report.reasonCode == NO_REASON ? Reason.NONE : report.getReason();
        return applyAnswer(sessionId, number, request, type, reason) && isInRequestOrder;
    }

    /** Accepts or rejects a new order, or confirms or rejects a cancel or a replace. {@code type} must answer the request. */
    private boolean applyAnswer(int sessionId, long number, int request, EventType type, Reason reason) {
        int order = requests.getInt(request, RequestTable.ORDER);
        boolean isConsistent = switch (type) {
            case ACCEPTED, REPLACE_REJECTED -> publishAnswer(request, order, type, reason);
            case REJECTED -> endOrder(order, EventType.REJECTED, reason);
            case CANCELED -> endOrder(order, EventType.CANCELED, orders.getCancelReason(order));
            case CANCEL_REJECTED -> rejectCancel(request, order, reason);
            case REPLACED -> confirmReplace(requests.getInt(request, RequestTable.ARGUMENT), order);
            default -> confirmEndOfDay(sessionId, number);
        };
        recordAnsweredNumber(sessionId, number);
        lifecycle.retireRequest(request);
        return isConsistent;
    }

    /** Returns the type code of the event that confirms a request of {@code kind}. */
    public static int getConfirmationCode(int kind) {
        return kind == RequestTable.NEW
                ? EventRecord.ACCEPTED
                : kind == RequestTable.CANCEL ? EventRecord.CANCELED : EventRecord.REPLACED;
    }

    /** As {@link #applyAnswer}, for the confirmation of a request of an open order, which its layer has forgotten. */
    void confirmRequest(int sessionId, long number, int request, int kind, int order) {
        if (kind == RequestTable.NEW) {
            long[] words = orders.getWords();
            long offset = ORDERS.getOffset(order);
            publishAnswer(
                    EventRecord.createHeader(
                            OrderTable.STRATEGY_ID.getInt(words, offset), EventRecord.ACCEPTED, NO_REASON),
                    OrderTable.ORDER_ID.get(words, offset));
        } else if (kind == RequestTable.CANCEL) {
            lifecycle.endOrder(order, EventType.CANCELED, orders.getCancelReason(order));
        } else {
            confirmReplace(requests.getInt(request, RequestTable.ARGUMENT), order);
        }
        recordAnsweredNumber(sessionId, number);
        lifecycle.removeRequest(sessionId, number, request, kind, order);
    }

    private void recordAnsweredNumber(int sessionId, long number) {
        long[] words = state.sessions.getWords();
        long session = SESSIONS.getOffset(sessionId);
        SessionTable.LAST_ANSWERED_NUMBER.set(
                words, session, Math.max(number, SessionTable.LAST_ANSWERED_NUMBER.get(words, session)));
    }

    private boolean publishAnswer(int request, int order, EventType type, Reason reason) {
        publishAnswer(
                EventRecord.createHeader(orders.getInt(order, OrderTable.STRATEGY_ID), type.value(), reason.value()),
                state.getRequestId(request));
        return true;
    }

    private void publishAnswer(long header, long requestId) {
        events.publishRecord(header, requestId, 0, 0, 0, EventHistory.NOT_FOUND);
    }

    private boolean endOrder(int order, EventType type, Reason reason) {
        if (!orders.isSet(order, IS_OPEN)) {
            return false;
        }
        lifecycle.endOrder(order, type, reason);
        return true;
    }

    /** The strategy is not told about a cancel that the gateway made itself. */
    private boolean rejectCancel(int request, int order, Reason reason) {
        if (orders.isSet(order, IS_OPEN)) {
            lifecycle.clearPendingCancel(order);
        }
        return state.getRequestId(request) == 0 || publishAnswer(request, order, EventType.CANCEL_REJECTED, reason);
    }

    private boolean confirmReplace(int alias, int order) {
        if (!orders.isSet(order, IS_OPEN) && !isFilledBeforeConfirmation(alias, order)) {
            return false;
        }
        long clientOrderId = state.replaceChains.get(alias, ReplaceChainTable.CLIENT_ORDER_ID);
        long quantity = state.replaceChains.get(alias, ReplaceChainTable.QUANTITY);
        long price = state.replaceChains.get(alias, ReplaceChainTable.PRICE);
        lifecycle.confirmReplace(order, clientOrderId, quantity, price);

        return true;
    }

    /** A FIX venue may report the fills that a replace causes before it confirms the replace. */
    private boolean isFilledBeforeConfirmation(int alias, int order) {
        return state.layers.getOrderLayer(order).hasUnorderedAmendments()
                && orders.getOpenQuantity(order) == 0
                && orders.getFilledQuantity(order) >= state.replaceChains.get(alias, ReplaceChainTable.QUANTITY);
    }

    /** The venue has nothing left of the day, so orders and requests that it left unreported end here. */
    private boolean confirmEndOfDay(int sessionId, long requestNumber) {
        sessionOrders.retireRequests(sessionId, requestNumber, Integer.MAX_VALUE);
        int unreportedCount = sessionOrders.finishOrders(
                sessionId, Integer.MAX_VALUE, order -> endOrder(order, EventType.CANCELED, Reason.DAY_EXPIRED));
        sessionOrders.finishClosing(sessionId);
        return unreportedCount == 0;
    }

    /** Returns the kind of request that a report of this type answers, or 0. */
    private static int getAnsweredKind(EventType type) {
        return switch (type) {
            case ACCEPTED, REJECTED -> RequestTable.NEW;
            case CANCELED, CANCEL_REJECTED -> RequestTable.CANCEL;
            case REPLACED, REPLACE_REJECTED -> RequestTable.REPLACE;
            case DAY_CLOSED -> RequestTable.END_OF_DAY;
            default -> 0;
        };
    }
}
