package com.rakestone.engine.ouch;

import static com.rakestone.engine.ouch.OuchOrderTable.LAST_USER_REF_NUM;
import static com.rakestone.engine.ouch.OuchOrderTable.USER_REF_NUM;
import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.order.OrderLifecycle;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.RequestTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.state.Strides;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import org.agrona.collections.LongArrayList;

/**
 * Links each order's sent replaces and cancel, and answers those that the venue ignores. A request names its predecessor
 * as if that will succeed. Its {@link RequestTable#LAYER_DATA} is the distance to that one, or 0 for the confirmed version.
 */
final class Amendments {
    private final EngineServices services;
    private final State state;
    private final RequestTable requests;
    private final OuchSessionTable sessions;
    private final OuchOrderTable orders;
    private final OrderLifecycle lifecycle;

    /** The result of the last {@link #collectRequests}, newest first. */
    private final LongArrayList numbers = new LongArrayList();

    Amendments(EngineServices services, OuchTables tables) {
        this.services = services;
        state = services.state();
        requests = state.requests;
        sessions = tables.sessions;
        orders = tables.orders;
        lifecycle = services.lifecycle();
    }

    /** Makes a replace or a cancel the newest request of its order, or rejects it if the venue would ignore it. */
    void linkRequest(int sessionId, long userRefNum, int request, int order) {
        if (!orders.containsOrder(order)) {
            rejectRequest(request, Reason.TOO_LATE);
            return;
        }
        long row = OuchOrderTable.STRIDE.getOffset(order);
        long previous = LAST_USER_REF_NUM.get(orders.getWords(), row);
        if (previous != USER_REF_NUM.get(orders.getWords(), row)) {
            int previousRequest = requests.findRow(sessionId, sessions.toNumber(sessionId, previous));
            // Behind a throttle, a cancel overtakes its order's waiting replaces.
            if (requests.getInt(previousRequest, RequestTable.KIND) == RequestTable.CANCEL) {
                rejectRequest(request, Reason.TOO_LATE);
                return;
            }
            requests.setLayerData(request, userRefNum - previous);
        }
        orders.setLastUserRefNum(order, userRefNum);
    }

    /** Returns the UserRefNum that a linked request names. It stays the same for as long as the request is unanswered. */
    long getTarget(long userRefNum, int request, int order) {
        long distance = RequestTable.LAYER_DATA.get(requests.getWords(), Strides.REQUESTS.getOffset(request));
        if (distance != 0) {
            return userRefNum - distance;
        }
        return orders.containsOrder(order)
                ? USER_REF_NUM.get(orders.getWords(), OuchOrderTable.STRIDE.getOffset(order))
                : 0;
    }

    /** Returns the number of the order's sent cancel, or 0. */
    long findCancelNumber(int sessionId, int order) {
        long number = sessions.toNumber(sessionId, orders.get(order, LAST_USER_REF_NUM));
        return requests.getInt(requests.findRow(sessionId, number), RequestTable.KIND) == RequestTable.CANCEL
                ? number
                : 0;
    }

    /** Removes an order that the venue has ended. {@link #rejectCollectedRequests} must follow the order's last event. */
    void removeOrder(int sessionId, int order) {
        collectRequests(sessionId, order);
        // The acceptance may be among the discarded reports.
        numbers.addLong(sessions.toNumber(sessionId, orders.get(order, USER_REF_NUM)));
        orders.removeOrder(order);
    }

    /** The venue ignores a request of an order that has ended. */
    void rejectCollectedRequests(int sessionId) {
        while (!numbers.isEmpty()) {
            rejectRequest(requests.findRow(sessionId, numbers.removeAt(numbers.size() - 1)), Reason.TOO_LATE);
        }
    }

    /**
     * Precedes the answer to a replace that has failed. The order's later requests name a number that will never work, so
     * {@link #restartCollectedRequests} must follow that answer.
     */
    void unlinkRequests(int sessionId, int order) {
        collectRequests(sessionId, order);
        orders.setLastUserRefNum(order, orders.get(order, USER_REF_NUM));
    }

    /** A replace may have been sent, so its content is final and it is rejected. A cancel consumes no number, and is sent again. */
    void restartCollectedRequests(int sessionId, Reason reason) {
        while (!numbers.isEmpty()) {
            int request = requests.findRow(sessionId, numbers.removeAt(numbers.size() - 1));
            if (requests.getInt(request, RequestTable.KIND) == RequestTable.CANCEL) {
                lifecycle.moveRequest(request, sessionId, sessionId);
            } else {
                rejectRequest(request, reason);
            }
        }
    }

    /** Precedes the answer to the order's cancel, if that leaves the order open. */
    void unlinkCancel(int sessionId, long number, int order) {
        long userRefNum = number - sessions.get(sessionId, OuchSessionTable.NUMBER_BASE);
        orders.setLastUserRefNum(order, getTarget(userRefNum, requests.findRow(sessionId, number), order));
    }

    /** Ends a request without a report. Its strategy gets no event if the order was never sent. Does nothing for {@code NO_ROW}. */
    void rejectRequest(int request, Reason reason) {
        if (request == NO_ROW) {
            return;
        }
        int order = requests.getInt(request, RequestTable.ORDER);
        int kind = requests.getInt(request, RequestTable.KIND);
        if (kind == RequestTable.CANCEL && state.orders.isSet(order, OrderTable.IS_OPEN)) {
            lifecycle.clearPendingCancel(order);
        }
        long requestId = state.getRequestId(request);
        if (kind != RequestTable.NEW && requestId != 0 && !state.orders.isSet(order, OrderTable.IS_ENDED_UNSENT)) {
            EventType type = kind == RequestTable.CANCEL ? EventType.CANCEL_REJECTED : EventType.REPLACE_REJECTED;
            services.events()
                    .publishEvent(
                            state.orders.getInt(order, OrderTable.STRATEGY_ID),
                            services.events().prepareEvent(type, requestId, reason));
        }
        lifecycle.retireRequest(request);
    }

    private void collectRequests(int sessionId, int order) {
        numbers.clear();
        long confirmedNumber = sessions.toNumber(sessionId, orders.get(order, USER_REF_NUM));
        long number = sessions.toNumber(sessionId, orders.get(order, LAST_USER_REF_NUM));
        for (long distance = 1; number != confirmedNumber && distance != 0; number -= distance) {
            numbers.addLong(number);
            distance = requests.get(requests.findRow(sessionId, number), RequestTable.LAYER_DATA);
        }
    }
}
