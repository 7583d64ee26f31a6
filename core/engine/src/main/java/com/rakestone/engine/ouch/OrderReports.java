package com.rakestone.engine.ouch;

import static com.rakestone.engine.ouch.OuchSessionTable.ANSWERED_CANCEL_NUMBER;
import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.RequestTable;
import com.rakestone.engine.state.RestoreStatus;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.venue.JournalRestore;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.OuchReport;
import com.rakestone.protocol.OuchTerms;
import com.rakestone.protocol.Prices;
import com.rakestone.protocol.sbe.BreakCause;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.TimeInForce;

/** Applies the reports that answer a request or change an order, apart from executions. */
final class OrderReports {
    private final EngineServices services;
    private final OuchTables tables;
    private final State state;
    private final RequestTable requests;
    private final OuchSessionTable sessions;
    private final OuchOrderTable orders;
    private final DeletedOrderTable deletedOrders;
    private final RequestNumbers numbers;
    private final Amendments amendments;
    private final OrderBooking booking;
    private final JournalRestore restore;
    private final OuchReport report;

    OrderReports(
            EngineServices services,
            OuchTables tables,
            RequestNumbers numbers,
            Amendments amendments,
            OrderBooking booking,
            JournalRestore restore,
            OuchReport report) {
        this.services = services;
        this.tables = tables;
        this.numbers = numbers;
        this.amendments = amendments;
        this.booking = booking;
        this.restore = restore;
        this.report = report;
        state = services.state();
        requests = state.requests;
        sessions = tables.sessions;
        orders = tables.orders;
        deletedOrders = tables.deletedOrders;
    }

    void applyAccepted(int sessionId) {
        long number = sessions.toNumber(sessionId, report.userRefNum);
        int request = consumeRequest(sessionId, number);
        if (requests.getInt(request, RequestTable.KIND) != RequestTable.NEW) {
            applyUnmatchedAcceptance(sessionId, number);
            return;
        }
        int order = requests.getInt(request, RequestTable.ORDER);
        booking.confirmRequest(number, request, RequestTable.NEW, order);
        if (isOrderDead()) {
            booking.endOrder(order, findDeadReason(order));
        } else {
            booking.checkTerms(order, report.shares, report.price);
        }
    }

    void applyReplaced(int sessionId) {
        long number = sessions.toNumber(sessionId, report.userRefNum);
        int request = consumeRequest(sessionId, number);
        int order = orders.findOrder(sessionId, report.originalUserRefNum);
        if (requests.getInt(request, RequestTable.KIND) != RequestTable.REPLACE
                || requests.getInt(request, RequestTable.ORDER) != order) {
            applyUnmatchedReplace(sessionId, number);
            return;
        }
        orders.setVersion(order, report.userRefNum, report.shares);
        if (!isOrderDead()) {
            booking.confirmRequest(number, request, RequestTable.REPLACE, order);
            if (state.orders.isSet(order, OrderTable.IS_OPEN)) {
                booking.checkTerms(order, report.shares, report.price);
            } else {
                booking.raiseBreak("UserRefNum " + report.userRefNum + " has open shares beyond its quantity");
            }
            return;
        }
        Reason reason = findDeadReason(order);
        amendments.removeOrder(sessionId, order);
        booking.confirmRequest(number, request, RequestTable.REPLACE, order);
        // A replace to at most the filled quantity has already finished the order, unless a later one is pending.
        if (state.orders.isSet(order, OrderTable.IS_OPEN) && state.orders.getOpenQuantity(order) > 0) {
            booking.bookReport(order, 0, EventType.CANCELED, reason);
        }
        amendments.rejectCollectedRequests(sessionId);
    }

    void applyRejected(int sessionId) {
        long number = sessions.toNumber(sessionId, report.userRefNum);
        int request = consumeRequest(sessionId, number);
        int order = requests.getInt(request, RequestTable.ORDER);
        Reason reason = booking.getReportedReason();
        if (request == NO_ROW) {
            applyUnmatchedRejection(sessionId, number);
        } else if (requests.getInt(request, RequestTable.KIND) == RequestTable.NEW) {
            amendments.removeOrder(sessionId, order);
            booking.bookReport(order, number, EventType.REJECTED, reason);
            amendments.rejectCollectedRequests(sessionId);
        } else {
            amendments.unlinkRequests(sessionId, order);
            booking.bookReport(order, number, EventType.REPLACE_REJECTED, reason);
            amendments.restartCollectedRequests(sessionId, reason);
        }
    }

    /** The report is a decrement, which need not end the order. */
    void applyCanceled(int sessionId) {
        int order = orders.findOrder(sessionId, report.userRefNum);
        if (order == NO_ROW) {
            int row = findDeletedOrder(sessionId);
            if (row != NO_ROW) {
                deletedOrders.setOpenShares(row, deletedOrders.get(row, DeletedOrderTable.OPEN_SHARES) - report.shares);
            }
            return;
        }
        long openShares = orders.get(order, OuchOrderTable.OPEN_SHARES) - report.shares;
        if (openShares > 0) {
            booking.reduceOrder(order, report.shares, openShares);
            return;
        } else if (openShares < 0) {
            booking.raiseBreak(
                    "the cancel of UserRefNum " + report.userRefNum + " exceeds its open shares by " + -openShares);
        }
        boolean isRequested = report.code == Reason.CANCEL_REQUESTED.value();
        long number = isRequested ? amendments.findCancelNumber(sessionId, order) : 0;
        if (number == 0) {
            booking.endOrder(order, isRequested ? findUnlinkedCancelReason(order) : booking.getReportedReason());
        } else {
            confirmCancel(sessionId, number, order);
        }
    }

    /** The gateway sends no Modify, so someone else has changed the order. */
    void applyModified(int sessionId) {
        int order = orders.findOrder(sessionId, report.userRefNum);
        booking.raiseBreak("UserRefNum " + report.userRefNum + " was modified without a request");
        if (order != NO_ROW && report.shares == 0) {
            booking.endOrder(order, Reason.VENUE_UNSOLICITED);
        } else if (order != NO_ROW) {
            booking.checkTerms(
                    order,
                    report.shares,
                    OuchTerms.toWirePrice(state.orders.get(order, OrderTable.PRICE), tables.getScale(order)));
        }
    }

    void applyPriorityUpdate(int sessionId) {
        int order = orders.findOrder(sessionId, report.userRefNum);
        if (order != NO_ROW && booking.isBeyondLimit(order, report.price)) {
            booking.disputeOrder(
                    order, 0, report.price, "has the price " + Prices.format(report.price) + " at the venue");
        }
    }

    /** The cancel stays unanswered until the cross has ended, but delays no other request. */
    void applyCancelPending(int sessionId) {
        int order = orders.findOrder(sessionId, report.userRefNum);
        int row = order == NO_ROW ? findDeletedOrder(sessionId) : NO_ROW;
        if (order != NO_ROW) {
            orders.setFlag(order, OuchOrderTable.IS_CANCEL_PENDING, true);
            sessions.raiseValue(sessionId, ANSWERED_CANCEL_NUMBER, amendments.findCancelNumber(sessionId, order));
        } else if (row != NO_ROW) {
            deletedOrders.setFlag(row, DeletedOrderTable.IS_CANCEL_PENDING, true);
        }
    }

    /** The specification has this answer only for a partial cancel, which the gateway never sends. */
    void applyCancelRejected(int sessionId) {
        booking.raiseBreak("the venue has refused to cancel UserRefNum " + report.userRefNum);
        int order = orders.findOrder(sessionId, report.userRefNum);
        long number = order == NO_ROW ? 0 : amendments.findCancelNumber(sessionId, order);
        if (number != 0) {
            amendments.unlinkCancel(sessionId, number, order);
            booking.bookReport(order, number, EventType.CANCEL_REJECTED, Reason.VENUE_REJECTED);
        }
    }

    /** The venue has consumed {@code number} for a request that the journal lacks. After a cold start, that shows lost history. */
    void recordUnknownRequest(int sessionId, long number) {
        restore.checkSession(sessionId, Long.MAX_VALUE);
        numbers.skipNumbers(sessionId, number);
        services.alarms()
                .raiseBreak(
                        sessionId,
                        BreakCause.UNKNOWN_REQUEST,
                        number - sessions.get(sessionId, OuchSessionTable.NUMBER_BASE),
                        "the gateway has sent no such request under that UserRefNum; cancel its order at the venue");
    }

    /** Returns the new order or replace that the report answers, or {@code NO_ROW} if another message has taken its number. */
    private int consumeRequest(int sessionId, long number) {
        numbers.consumeNumber(sessionId, number);
        int request = requests.findRow(sessionId, number);
        int order = requests.getInt(request, RequestTable.ORDER);
        boolean isMatch = orders.containsOrder(order)
                && requests.getInt(request, RequestTable.KIND) != RequestTable.CANCEL
                && state.getRequestId(request) == report.clientOrderId
                && state.orders.getInt(order, OrderTable.STRATEGY_ID) == report.strategyId
                && number <= sessions.get(sessionId, OuchSessionTable.LAST_ASSIGNED_NUMBER);
        return isMatch ? request : NO_ROW;
    }

    private void confirmCancel(int sessionId, long number, int order) {
        sessions.raiseValue(sessionId, ANSWERED_CANCEL_NUMBER, number);
        int request = requests.findRow(sessionId, number);
        amendments.removeOrder(sessionId, order);
        booking.confirmRequest(number, request, RequestTable.CANCEL, order);
        amendments.rejectCollectedRequests(sessionId);
    }

    /** An earlier copy of a cancel that waits to be sent again can end the order, and so can another user of the account. */
    private Reason findUnlinkedCancelReason(int order) {
        return state.orders.isCancelable(order) ? Reason.VENUE_UNSOLICITED : state.orders.getCancelReason(order);
    }

    private void applyUnmatchedAcceptance(int sessionId, long number) {
        int row = deletedOrders.findRow(sessionId, report.userRefNum);
        if (row != NO_ROW && deletedOrders.get(row, DeletedOrderTable.ORDER_ID) == report.clientOrderId) {
            updateDeletedOrder(sessionId, row);
        } else {
            applyUnknownAnswer(sessionId, number);
        }
    }

    private void applyUnmatchedReplace(int sessionId, long number) {
        int row = deletedOrders.findRow(sessionId, report.originalUserRefNum);
        if (row != NO_ROW && isOfDetachedSession(sessionId, number)) {
            booking.confirmDetachedReplace(row, number);
        } else {
            applyUnknownAnswer(sessionId, number);
        }
        int order = orders.findOrder(sessionId, report.originalUserRefNum);
        if (row != NO_ROW) {
            row = deletedOrders.moveOrder(row, report.userRefNum);
            deletedOrders.set(row, DeletedOrderTable.CURRENT_ID, report.clientOrderId);
            updateDeletedOrder(sessionId, row);
        } else if (order != NO_ROW && isOrderDead()) {
            booking.endOrder(order, Reason.VENUE_BREAK);
        } else if (order != NO_ROW && report.userRefNum != 0) {
            followUnknownReplace(sessionId, order);
        }
    }

    /** The order's fills and its cancel need its new UserRefNum. */
    private void followUnknownReplace(int sessionId, int order) {
        amendments.unlinkRequests(sessionId, order);
        orders.setVersion(order, report.userRefNum, report.shares);
        orders.setLastUserRefNum(order, report.userRefNum);
        booking.disputeOrder(order, report.shares, report.price, "was replaced without a request");
        amendments.restartCollectedRequests(sessionId, Reason.VENUE_BREAK);
    }

    private void applyUnmatchedRejection(int sessionId, long number) {
        int row = deletedOrders.findRow(sessionId, report.userRefNum);
        if (row != NO_ROW) {
            deletedOrders.deleteRow(row);
        }
        boolean isVoid = report.strategyId == 0 && report.clientOrderId == OuchReport.VOID_ID;
        if (isVoid && number <= sessions.get(sessionId, OuchSessionTable.LAST_ASSIGNED_NUMBER)) {
            numbers.endPassedRequest(sessionId, number);
        } else if (!isOfDetachedSession(sessionId, number)) {
            applyUnknownAnswer(sessionId, number);
        }
    }

    private void applyUnknownAnswer(int sessionId, long number) {
        recordUnknownRequest(sessionId, number);
        restore.inspectReport(booking.describeUnknownRequest());
        services.events().discardVenueDetails();
        numbers.endPassedRequest(sessionId, number);
    }

    /** A detach has removed the session's requests. */
    private boolean isOfDetachedSession(int sessionId, long number) {
        return state.sessions.isSet(sessionId, SessionTable.IS_DETACHED)
                && number <= sessions.get(sessionId, OuchSessionTable.LAST_ASSIGNED_NUMBER);
    }

    /** A cancel that has preceded this report had no effect, so the reset starts its cancels again. */
    private void updateDeletedOrder(int sessionId, int row) {
        deletedOrders.setOpenShares(row, isOrderDead() ? 0 : report.shares);
        sessions.set(sessionId, OuchSessionTable.BARRIER_NUMBER, 0);
    }

    private int findDeletedOrder(int sessionId) {
        int row = deletedOrders.findRow(sessionId, report.userRefNum);
        // The operator of a restore has the venue cancel the orders that the journal has lost.
        if (row == NO_ROW && !RestoreStatus.isRestoredSession(state, sessionId)) {
            booking.raiseBreak("UserRefNum " + report.userRefNum + " is no open order");
        }
        return row;
    }

    private boolean isOrderDead() {
        return report.code == OuchReport.DEAD || report.shares == 0;
    }

    private Reason findDeadReason(int order) {
        return OrderTerms.getTimeInForce(state.orders.getAttributes(order)) == TimeInForce.DAY
                ? Reason.VENUE_UNSOLICITED
                : Reason.IOC_EXPIRED;
    }
}
