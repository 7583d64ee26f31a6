package com.rakestone.engine.venue;

import static com.rakestone.engine.state.Strides.ORDERS;
import static com.rakestone.engine.state.Strides.REQUESTS;
import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.api.VenueQueue;
import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.order.EventPublisher;
import com.rakestone.engine.order.OrderLifecycle;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.ReplaceChainTable;
import com.rakestone.engine.state.RequestTable;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.table.RowBatch;
import com.rakestone.protocol.RequestRecord;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;

/**
 * Decides which queued requests must not be sent any more, and ends those that are proven unsent. The proof is an
 * adapter's omission entry or a venue's answer to a logon, never a clock. See journal/withheld-orders.md.
 */
public final class UnsentRequests {
    private static final int PREFETCHED_REQUEST_COUNT = 64;

    private final EngineServices services;
    private final State state;
    private final OrderTable orders;
    private final RequestTable requests;
    private final ReplaceChainTable aliases;
    private final OrderLifecycle lifecycle;
    private final RowBatch prefetchedOrders = new RowBatch(PREFETCHED_REQUEST_COUNT);

    /** Keeps the JIT compiler from removing the loads. */
    @SuppressWarnings("UnusedVariable")
    private long loadedSum;

    public UnsentRequests(EngineServices services) {
        this.services = services;
        state = services.state();
        orders = state.orders;
        requests = state.requests;
        aliases = state.replaceChains;
        lifecycle = services.lifecycle();
    }

    /** Returns the send deadline of a request with these columns of the {@link RequestTable}, or 0. */
    long getDeadline(int kind, int order, long argument) {
        if (kind == RequestTable.NEW) {
            return state.group.toWallClockDeadline(argument);
        }
        return isPerishable(kind, order, argument)
                ? state.group.toWallClockDeadline(aliases.get((int) argument, ReplaceChainTable.SEND_DEADLINE_NS))
                : 0;
    }

    /** Returns whether a halt withholds a request with these columns of the {@link RequestTable}. */
    boolean isHalted(int kind, int order, long argument) {
        return state.halts.size() > 0
                && isPerishable(kind, order, argument)
                && state.halts.isOrderHalted(
                        orders.getInt(order, OrderTable.ACCOUNT_ID),
                        orders.getInt(order, OrderTable.STRATEGY_ID),
                        orders.getAttributes(order));
    }

    /** After a break an earlier connection may have sent the request, so it remains until the reset. */
    public void applyOmission(int sessionId, long requestNumber) {
        int request = requests.findRow(sessionId, requestNumber);
        boolean isProven = request != NO_ROW && !state.sessions.isSet(sessionId, SessionTable.HAS_BREAK);
        endRequest(request, isProven ? findOmissionReason(request) : Reason.NONE);
    }

    /** Requests above {@code venueRequestNumber} are proven not to be at the venue. */
    public void dropStaleRequests(int sessionId, long venueRequestNumber, long wallClockNs) {
        if (state.backlog.hasRequests(sessionId)) {
            state.backlog.numberSelectedRequests(
                    sessionId,
                    (kind, order, argument) -> findEndReason(kind, order, argument, wallClockNs) != Reason.NONE);
        }
        long prefetchEndNumber = 0;
        for (long number = requests.findNextNumber(sessionId, venueRequestNumber);
                number != VenueQueue.NO_REQUEST;
                number = requests.findNextNumber(sessionId, number)) {
            if (number >= prefetchEndNumber) {
                prefetchEndNumber = number + PREFETCHED_REQUEST_COUNT;
                prefetchOrders(sessionId, number, prefetchEndNumber);
            }
            int request = requests.findRow(sessionId, number);
            endRequest(request, findEndReason(request, wallClockNs));
        }
    }

    /** The orders of a takeover's backlog have left the cache. See journal/failover-time.md. */
    private void prefetchOrders(int sessionId, long firstNumber, long endNumber) {
        for (long number = firstNumber; number < endNumber; number++) {
            prefetchedOrders.addRow(requests.getInt(requests.locateRow(sessionId, number), RequestTable.ORDER));
        }
        loadedSum += prefetchedOrders.loadRows(orders);
        prefetchedOrders.clear();
    }

    /** Returns whether a request that is proven unsent has ended, because it must not be sent any more. */
    public boolean tryDropRequest(int request) {
        long[] words = requests.getWords();
        int order = RequestTable.ORDER.getInt(words, REQUESTS.getOffset(request));
        Reason reason = RequestTable.KIND.get(words, REQUESTS.getOffset(request)) == RequestTable.CANCEL
                ? Reason.NONE
                : findRefusalReason(request);
        if (reason == Reason.NONE && !OrderTable.IS_ENDED_UNSENT.isSet(orders.getWords(), ORDERS.getOffset(order))) {
            return false;
        }
        endRequest(request, reason);
        return !requests.isSet(request, RequestTable.KIND);
    }

    /** A cancel, and a replace that can only lower the quantity at the venue, are sent at any time. */
    private boolean isPerishable(int kind, int order, long argument) {
        return kind == RequestTable.NEW || (kind == RequestTable.REPLACE && !isReduction((int) argument, order));
    }

    private boolean isReduction(int alias, int order) {
        return aliases.isSet(alias, ReplaceChainTable.IS_REDUCING)
                && aliases.get(alias, ReplaceChainTable.PRICE) == orders.get(order, OrderTable.PRICE)
                && aliases.get(alias, ReplaceChainTable.QUANTITY) < orders.get(order, OrderTable.QUANTITY);
    }

    /** With a reason of NONE, it only removes a request of an order that has ended unsent. */
    private void endRequest(int request, Reason reason) {
        int order = requests.getInt(request, RequestTable.ORDER);
        int kind = requests.getInt(request, RequestTable.KIND);
        if (reason != Reason.NONE && kind == RequestTable.NEW && orders.isSet(order, OrderTable.IS_OPEN)) {
            lifecycle.endUnsentOrder(order, reason);
        }
        if (orders.isSet(order, OrderTable.IS_ENDED_UNSENT)) {
            lifecycle.retireRequest(request);
        } else if (reason != Reason.NONE && kind == RequestTable.REPLACE) {
            EventPublisher events = services.events();
            events.publishEvent(
                    orders.getInt(order, OrderTable.STRATEGY_ID),
                    events.prepareEvent(EventType.REPLACE_REJECTED, state.getRequestId(request), reason));
            lifecycle.retireRequest(request);
        }
    }

    /** The cause of an omission can end before its entry is applied, as a halt does at its resume. */
    private Reason findOmissionReason(int request) {
        Reason reason = findRefusalReason(request);
        return reason == Reason.NONE ? Reason.UNSENT : reason;
    }

    /** As {@link #findEndReason}, for a request that is due now, and so cannot wait for an order's status any longer. */
    private Reason findRefusalReason(int request) {
        Reason reason = findEndReason(request, services.context().wallClockNs);
        if (reason != Reason.NONE || requests.getInt(request, RequestTable.KIND) != RequestTable.REPLACE) {
            return reason;
        }
        int order = requests.getInt(request, RequestTable.ORDER);
        long quantity = aliases.get(requests.getInt(request, RequestTable.ARGUMENT), ReplaceChainTable.QUANTITY);
        return state.layers.getOrderLayer(order).canReplaceOrder(order, quantity)
                ? Reason.NONE
                : Reason.VENUE_QUANTITY_UNKNOWN;
    }

    /** Returns why an unsent request must not be sent any more, or NONE. */
    public Reason findEndReason(int request, long wallClockNs) {
        long[] words = requests.getWords();
        return findEndReason(
                RequestTable.KIND.getInt(words, REQUESTS.getOffset(request)),
                RequestTable.ORDER.getInt(words, REQUESTS.getOffset(request)),
                RequestTable.ARGUMENT.get(words, REQUESTS.getOffset(request)),
                wallClockNs);
    }

    private Reason findEndReason(int kind, int order, long argument, long wallClockNs) {
        Reason cancelReason = kind == RequestTable.NEW ? findCancelReason(order) : Reason.NONE;
        if (cancelReason != Reason.NONE) {
            return cancelReason;
        }
        if (isHalted(kind, order, argument)) {
            return Reason.HALTED;
        }
        if (RequestRecord.isExpired(getDeadline(kind, order, argument), wallClockNs)) {
            return Reason.SEND_DEADLINE;
        }
        return kind == RequestTable.NEW && !state.group.isSet(GroupTable.IS_DAY_OPEN) ? Reason.UNSENT : Reason.NONE;
    }

    private Reason findCancelReason(int order) {
        if (!orders.isCancelable(order)) {
            return orders.getCancelReason(order);
        }
        Reason bulkCancelReason = state.group.isSet(GroupTable.BULK_CANCEL_COUNT)
                ? services.bulkCancels().getPendingReason(order)
                : Reason.NONE;
        if (bulkCancelReason != Reason.NONE) {
            return bulkCancelReason;
        }
        return services.kills().isAwaitingCancel(order) ? Reason.KILL_SWITCH : Reason.NONE;
    }
}
