package com.rakestone.engine.ouch;

import static com.rakestone.engine.ouch.OuchSessionTable.BARRIER_NUMBER;
import static com.rakestone.engine.ouch.OuchSessionTable.HAS_DISCARDED_REPORTS;
import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.api.VenueQueue;
import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.state.RequestTable;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.venue.CarriedExposure;
import com.rakestone.engine.venue.JournalRestore;
import com.rakestone.engine.venue.SessionOrders;
import com.rakestone.engine.venue.SessionResets;
import com.rakestone.protocol.sbe.BreakCause;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import java.util.stream.IntStream;

/** Ends a session's orders: at the close of a day, in the reset after a break or a detach, and with the venue's session. */
final class SessionEnds {
    private final EngineServices services;
    private final OuchTables tables;
    private final State state;
    private final OuchSessionTable sessions;
    private final DeletedOrderTable deletedOrders;
    private final RequestNumbers numbers;
    private final Amendments amendments;
    private final JournalRestore restore;
    private final SessionOrders sessionOrders;
    private final SessionResets resets;

    SessionEnds(
            EngineServices services,
            OuchTables tables,
            RequestNumbers numbers,
            Amendments amendments,
            JournalRestore restore) {
        this.services = services;
        this.tables = tables;
        this.numbers = numbers;
        this.amendments = amendments;
        this.restore = restore;
        state = services.state();
        sessions = tables.sessions;
        deletedOrders = tables.deletedOrders;
        sessionOrders = new SessionOrders(services);
        resets = new SessionResets(services);
    }

    /** Takes the next step of a close or a reset, if one is due. OUCH has no request for either, so each order is canceled. */
    void continueEnding(int sessionId) {
        boolean isResync = state.sessions.isSet(sessionId, SessionTable.IS_RESYNC_REQUESTED);
        boolean isClosing = state.sessions.isSet(sessionId, SessionTable.IS_CLOSING);
        boolean isDetached = state.sessions.isSet(sessionId, SessionTable.IS_DETACHED);
        if (!(isResync || isClosing || isDetached) || state.sessions.isSet(sessionId, SessionTable.IS_DETACHING)) {
            return;
        }
        Reason reason = isResync ? Reason.VENUE_BREAK : Reason.DAY_EXPIRED;
        int orderCount = sessionOrders.finishOrders(
                sessionId, Integer.MAX_VALUE, order -> services.lifecycle().tryCancelOrder(order, reason));
        if (isClosing
                && !isResync
                && !isDetached
                && orderCount == 0
                && state.sessions.get(sessionId, SessionTable.UNANSWERED_COUNT) <= 1) {
            sessionOrders.retireRequests(sessionId, Long.MAX_VALUE, Integer.MAX_VALUE);
            sessionOrders.finishClosing(sessionId);
        } else if (sessions.isOpen(sessionId) && (isDetached || state.sessions.isResetDue(sessionId))) {
            continueReset(sessionId);
        } else if (isDetached && !isResync && sessions.isSet(sessionId, OuchSessionTable.IS_VENUE_SESSION_ENDED)) {
            resets.resetSession(sessionId, 0);
        }
    }

    /**
     * The numbers of the venue's session have no meaning in its next one, and no order outlasts it.
     *
     * @param hasAllReports whether its End of Session was read
     */
    void endVenueSession(int sessionId, boolean hasAllReports) {
        boolean areFillsKnown = hasAllReports && !sessions.isSet(sessionId, HAS_DISCARDED_REPORTS);
        sessionOrders.finishOrders(sessionId, Integer.MAX_VALUE, order -> {
            if (tables.orders.containsOrder(order)) {
                endOrderOfEndedSession(sessionId, order, areFillsKnown);
            }
        });
        if (!areFillsKnown
                && deletedOrders.listSessionRows(sessionId).length > 0
                && state.sessions.isSet(sessionId, SessionTable.IS_DETACHED)) {
            sessions.setFlag(sessionId, HAS_DISCARDED_REPORTS, true);
        }
        IntStream.of(deletedOrders.listSessionRows(sessionId)).forEach(deletedOrders::deleteRow);
        sessions.restartNumbers(sessionId);
        sessions.setFlag(sessionId, OuchSessionTable.HAS_VENUE_SESSION, false);
    }

    private void endOrderOfEndedSession(int sessionId, int order, boolean areFillsKnown) {
        long number = sessions.toNumber(sessionId, tables.orders.get(order, OuchOrderTable.USER_REF_NUM));
        if (!areFillsKnown) {
            services.alarms()
                    .raiseBreak(
                            sessionId,
                            BreakCause.VENUE_STATE_LOST,
                            sessions.get(sessionId, OuchSessionTable.NEXT_SEQUENCE),
                            "the venue's session has ended with open orders, whose last reports are lost");
            endLostOrder(sessionId, order);
        } else if (state.requests.findRow(sessionId, number) != NO_ROW) {
            numbers.endPassedRequest(sessionId, number);
        } else {
            endOrder(sessionId, order, Reason.DAY_EXPIRED);
        }
    }

    /**
     * A cancel of an order that has ended gets no answer. So a void order follows the cancels, and its rejection shows that
     * the venue has read them, and will discard whatever an earlier primary still sends.
     */
    private void continueReset(int sessionId) {
        long barrierNumber = sessions.get(sessionId, BARRIER_NUMBER);
        if (state.requests.findRow(sessionId, barrierNumber) != NO_ROW) {
            return;
        }
        int[] deletedRows = deletedOrders.listSessionRows(sessionId);
        if (barrierNumber == 0
                || barrierNumber > sessions.get(sessionId, OuchSessionTable.CONSUMED_NUMBER)
                || hasOrderRequestAbove(sessionId, barrierNumber)) {
            IntStream.of(deletedRows)
                    .forEach(row -> numbers.queueOwnRequest(sessionId, deletedOrders.get(row, DeletedOrderTable.KEY)));
            sessions.set(sessionId, BARRIER_NUMBER, numbers.queueOwnRequest(sessionId, 0));
            return;
        }
        sessionOrders.finishOrders(sessionId, Integer.MAX_VALUE, order -> {
            if (tables.orders.containsOrder(order) && !tables.orders.isSet(order, OuchOrderTable.IS_CANCEL_PENDING)) {
                endLostOrder(sessionId, order);
            }
        });
        if (!state.sessions.isSet(sessionId, SessionTable.OPEN_ORDER_COUNT)
                && IntStream.of(deletedRows)
                        .noneMatch(row -> deletedOrders.isSet(row, DeletedOrderTable.IS_CANCEL_PENDING))) {
            IntStream.of(deletedRows).forEach(deletedOrders::deleteRow);
            resets.resetSession(sessionId, 0);
            restore.finishIfReplayed();
        }
    }

    private boolean hasOrderRequestAbove(int sessionId, long barrierNumber) {
        RequestTable requests = state.requests;
        long number = requests.findNextNumber(sessionId, barrierNumber);
        while (number != VenueQueue.NO_REQUEST
                && !requests.isSet(requests.findRow(sessionId, number), RequestTable.ORDER)) {
            number = requests.findNextNumber(sessionId, number);
        }
        return number != VenueQueue.NO_REQUEST;
    }

    /** The venue no longer has the order, and no report has said how it ended. */
    private void endLostOrder(int sessionId, int order) {
        new CarriedExposure(services).keepUnsettledOrder(order);
        endOrder(sessionId, order, Reason.VENUE_BREAK);
    }

    private void endOrder(int sessionId, int order, Reason reason) {
        amendments.removeOrder(sessionId, order);
        services.lifecycle().endOrder(order, EventType.CANCELED, reason);
        amendments.rejectCollectedRequests(sessionId);
    }
}
