package com.rakestone.engine.strategy;

import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.order.OrderLifecycle;
import com.rakestone.engine.risk.CapacityShares;
import com.rakestone.engine.risk.Outcome;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.State;
import com.rakestone.protocol.sbe.Reason;

/** Cancels and replaces, which name their order by any ID in its chain. */
final class OrderAmendment {

    /** Bounds the one step in which a queue of pending replaces is reversed. */
    private static final int MAX_PENDING_REPLACES = 16_384;

    private final State state;
    private final OrderTable orders;
    private final OrderLifecycle lifecycle;

    private final OrderAdmission admission;
    private final Outcome outcome;

    OrderAmendment(EngineServices services, OrderAdmission admission, Outcome outcome) {
        this.admission = admission;
        this.outcome = outcome;
        state = services.state();
        orders = state.orders;
        lifecycle = services.lifecycle();
    }

    void cancelOrder(RequestEntry entry) {
        int order = findOrder(entry.strategyId, entry.origClientOrderId);
        if (checkOpen(entry, order) && checkNoCancelPending(order)) {
            lifecycle.queueCancel(order, entry.clientOrderId, Reason.CANCEL_REQUESTED);
        }
    }

    void replaceOrder(RequestEntry entry) {
        int order = findOrder(entry.strategyId, entry.origClientOrderId);
        if (!checkOpen(entry, order)) {
            return;
        }
        long orderId = orders.get(order, OrderTable.ORDER_ID);
        boolean isAdmitted = checkNotSuperseded(entry, orderId)
                && admission.checkReplaceAge(entry, order)
                && checkNoCancelPending(order)
                && checkChainLength(order)
                && checkAliasCapacity(entry.strategyId)
                && admission.admitReplace(entry, order);
        if (isAdmitted) {
            state.overtakenRequests.supersedeEarlierReplaces(entry.strategyId, entry.clientOrderId, orderId);
        } else if (!outcome.isDeferred()) {
            lifecycle.recordDeniedReplace(order, entry.clientOrderId);
        }
    }

    /** A replace whose own ID names an order is a retry or a conflict, so it is never applied. */
    void recordOvertakenReplace(RequestEntry entry) {
        long orderId = resolveOrderId(entry.strategyId, entry.origClientOrderId);
        if (orders.findRow(entry.strategyId, orderId) != NO_ROW
                && findOrder(entry.strategyId, entry.clientOrderId) == NO_ROW) {
            state.overtakenRequests.addReplace(entry.strategyId, entry.clientOrderId, orderId);
        }
    }

    boolean hasTarget(RequestEntry entry) {
        return findOrder(entry.strategyId, entry.origClientOrderId) != NO_ROW;
    }

    /** Follows an overtaken replace, whose ID may prove to be used. So the result can order requests, but is no target. */
    long resolveOrderId(int strategyId, long targetId) {
        int order = findOrder(strategyId, targetId);
        long orderId = order == NO_ROW
                ? state.overtakenRequests.getOrderId(strategyId, targetId)
                : orders.get(order, OrderTable.ORDER_ID);
        return orderId == 0 ? targetId : orderId;
    }

    private boolean checkNotSuperseded(RequestEntry entry, long orderId) {
        return !state.overtakenRequests.isReplaceSuperseded(entry.strategyId, entry.clientOrderId, orderId)
                || outcome.deny(Reason.REPLACE_SUPERSEDED);
    }

    private boolean checkOpen(RequestEntry entry, int order) {
        outcome.setOrderId(orders.get(order, OrderTable.ORDER_ID));
        if (order == NO_ROW && state.replaceChainIndex.mayBeEvicted(entry.strategyId, entry.origClientOrderId)) {
            return outcome.deny(Reason.TARGET_ID_EVICTED);
        }
        return orders.isSet(order, OrderTable.IS_OPEN) || outcome.deny(Reason.UNKNOWN_ORDER);
    }

    private boolean checkNoCancelPending(int order) {
        return orders.isCancelable(order) || outcome.deny(Reason.CANCEL_PENDING);
    }

    private boolean checkChainLength(int order) {
        return outcome.checkLimit(
                Reason.TOO_MANY_REPLACES, MAX_PENDING_REPLACES, orders.getPendingReplaceCount(order), 1);
    }

    private boolean checkAliasCapacity(int strategyId) {
        long limit = CapacityShares.computeLimit(
                state.group,
                state.group.get(GroupTable.MAX_REPLACE_ALIASES),
                state.replaceChainIndex.getPinnedCount(strategyId));
        return outcome.checkLimit(Reason.REPLACE_CAPACITY, limit, state.replaceChainIndex.getPinnedCount(), 1);
    }

    private int findOrder(int strategyId, long targetId) {
        int order = orders.findRow(strategyId, targetId);
        if (order == NO_ROW) {
            order = state.replaceChainIndex.resolveAlias(strategyId, targetId);
        }
        return order;
    }
}
