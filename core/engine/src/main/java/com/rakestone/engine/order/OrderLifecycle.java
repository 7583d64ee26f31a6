package com.rakestone.engine.order;

import static com.rakestone.engine.state.Strides.ORDERS;
import static com.rakestone.engine.state.Strides.REQUESTS;
import static com.rakestone.engine.state.Strides.SESSIONS;
import static com.rakestone.engine.state.Strides.STRATEGIES;
import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.risk.Amounts;
import com.rakestone.engine.risk.Exposure;
import com.rakestone.engine.state.Candidate;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.OrderExtensionTable;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.RequestTable;
import com.rakestone.engine.state.SessionLayer;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.state.StrategyTable;
import com.rakestone.engine.state.SymbolTable;
import com.rakestone.protocol.EventHistory;
import com.rakestone.protocol.EventRecord;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;

/** The transitions of an order, from its admission to its deletion. It is the only writer of the order table. */
public final class OrderLifecycle {

    private final State state;
    private final GroupTable group;
    private final StrategyTable strategies;
    private final OrderTable orders;
    private final RequestTable requests;
    private final Exposure exposure;
    private final EventPublisher events;
    private final StateImages images;
    private final RequestScheduler scheduler;
    private long killCancelCount;

    OrderLifecycle(
            State state, Exposure exposure, EventPublisher events, StateImages images, RequestScheduler scheduler) {
        this.scheduler = scheduler;
        this.images = images;
        this.state = state;
        this.exposure = exposure;
        this.events = events;
        group = state.group;
        strategies = state.strategies;
        orders = state.orders;
        requests = state.requests;
    }

    /** Reserves the exposure of an admitted order, whose position must exist, and queues it. */
    public void openOrder(long orderId, Candidate candidate, long sendDeadlineNs) {
        int order = orders.insertOrder(orderId, candidate);
        if (state.symbols.isBandTopScaled(OrderTerms.getSymbolId(candidate.attributes))) {
            recordBandTop(order);
        }
        state.indexOpenOrder(order);
        images.excludeOrder(order);
        if (hasConcurrentBulkCancel(candidate.strategyId) || hasReservedBulkCancel(candidate.strategyId)) {
            orders.setFirstBulkCancelNumber(order, strategies.getNextBulkCancelNumber(candidate.strategyId));
        }
        countOpenOrder(candidate.strategyId, candidate.sessionId, 1);
        exposure.addReservation(
                candidate.accountId,
                candidate.position,
                candidate.attributes,
                candidate.quantity,
                state.symbols.computeNotional(candidate.symbolId, candidate.quantity, candidate.valuationPrice));
        queueRequest(order, RequestTable.NEW, sendDeadlineNs);
        // Whether an IOC order counts depends on whether it waits in a backlog.
        state.ownBooks.updateOrder(candidate.accountId, order);
    }

    /** Reserves the exposure of an admitted replace, queues it, and returns its alias. */
    public int queueReplace(int order, long clientOrderId, long quantity, long price) {
        orders.addExtension(order);
        int alias = state.replaceChainIndex.addPendingAlias(order, clientOrderId, quantity, price);
        updateReservation(order);
        orders.add(order, OrderTable.UNANSWERED_COUNT, 1);
        queueRequest(order, RequestTable.REPLACE, alias);
        return alias;
    }

    /** Keeps the ID of a denied replace as a target, because the strategy may already have used it as one. */
    public void recordDeniedReplace(int order, long clientOrderId) {
        orders.addExtension(order);
        state.replaceChainIndex.addDeniedAlias(order, clientOrderId);
    }

    /** Makes a replace the current version of an open order, with a REPLACED event. {@link #retireRequest} must follow. */
    public void confirmReplace(int order, long clientOrderId, long quantity, long price) {
        images.preserveOrder(order);
        orders.setVersion(order, clientOrderId, quantity, price);
        if (orders.getFilledQuantity(order) != 0 && state.layers.getOrderLayer(order) != SessionLayer.FENCED) {
            // A late bust can reopen the order, whose cancel must then name this version.
            events.indexNextEvent(
                    orders.getInt(order, OrderTable.STRATEGY_ID),
                    state.group.getTradingDay(),
                    orders.get(order, OrderTable.ORDER_ID));
        }
        events.publishRecord(
                createEventHeader(order, EventRecord.REPLACED, Reason.NONE),
                clientOrderId,
                quantity,
                price,
                orders.get(order, OrderTable.ORDER_ID),
                EventHistory.NOT_FOUND);
    }

    /** Applies terms that the venue has set without a request, and that do not raise the open order's reservation. */
    public void restateOrder(int order, long quantity, long price) {
        orders.addExtension(order);
        confirmReplace(order, orders.getCurrentId(order), quantity, price);
        refreshOrder(order);
    }

    /** Releases the filled part of an open order's reservation, and finishes the order if nothing remains. */
    public void fillOrder(int order, long quantity) {
        images.preserveOrder(order);
        if (orders.isDisputed(order)) {
            long remainingQuantity = Math.max(0, orders.get(order, OrderTable.RESERVED_QUANTITY) - quantity);
            setReservation(order, remainingQuantity, orders.get(order, OrderTable.VALUATION_PRICE));
        }
        orders.setFilledQuantity(order, Amounts.addSaturated(orders.getFilledQuantity(order), quantity));
        refreshOrder(order);
    }

    private long createEventHeader(int order, int typeCode, Reason reason) {
        return EventRecord.addScale(
                EventRecord.createHeader(orders.getInt(order, OrderTable.STRATEGY_ID), typeCode, reason.value()),
                state.symbols.getScaleCode(state.getSymbolId(order)));
    }

    private void recordBandTop(int order) {
        if (state.isValuedAtBandTop(order)) {
            orders.setHighestBandTop(order, state.symbols.getWorkingBandTop(state.getSymbolId(order)));
        }
    }

    /** The caller adds the increase to the account's working notional. */
    public void revalueOrder(int order, long valuationPrice) {
        orders.set(order, OrderTable.VALUATION_PRICE, valuationPrice);
    }

    /** Cancels an open order that is proven never to have reached the venue. */
    public void endUnsentOrder(int order, Reason reason) {
        orders.setFlag(order, OrderTable.IS_ENDED_UNSENT, true);
        endOrder(order, EventType.CANCELED, reason);
    }

    private void queueRequest(int order, int kind, long argument) {
        countRequest(order, kind, 1);
        scheduler.queueRequest(orders.getInt(order, OrderTable.SESSION_ID), kind, order, argument);
    }

    /** The order must be cancelable. {@code clientOrderId} is 0 for a cancel that the gateway makes itself. */
    public void queueCancel(int order, long clientOrderId, Reason reason) {
        if (clientOrderId != 0) {
            recordFirstBulkCancel(order);
        }
        killCancelCount += reason == Reason.KILL_SWITCH ? 1 : 0;
        if (OrderTable.UNANSWERED_COUNT.isSet(orders.getWords(), ORDERS.getOffset(order))) {
            // The cancel can withhold its order, which may already be in the venue stage's stream.
            state.sessions.markChanged(orders.getInt(order, OrderTable.SESSION_ID));
        }
        orders.addPendingCancel(order, reason.value());
        if (clientOrderId != 0) {
            queueRequest(order, RequestTable.CANCEL, clientOrderId);
        } else {
            countRequest(order, RequestTable.CANCEL, 1);
            scheduler.scheduleRequest(orders.getInt(order, OrderTable.SESSION_ID), RequestTable.CANCEL, order, 0);
        }
    }

    /** Moves an unsent request to the end of the queue of another session of its pool. A NEW request takes its order with it. */
    public void moveRequest(int request, int sessionId, int targetId) {
        int order = requests.getInt(request, RequestTable.ORDER);
        int kind = requests.getInt(request, RequestTable.KIND);
        long argument = requests.get(request, RequestTable.ARGUMENT);
        if (kind == RequestTable.NEW) {
            orders.set(order, OrderTable.SESSION_ID, targetId);
            long openCount = orders.get(order, OrderTable.IS_OPEN);
            state.sessions.add(sessionId, SessionTable.OPEN_ORDER_COUNT, -openCount);
            state.sessions.add(targetId, SessionTable.OPEN_ORDER_COUNT, openCount);
        } else if (kind == RequestTable.CANCEL) {
            state.sessions.add(sessionId, SessionTable.UNANSWERED_CANCEL_COUNT, -1);
            state.sessions.add(targetId, SessionTable.UNANSWERED_CANCEL_COUNT, 1);
        }
        requests.removeRequest(sessionId, requests.getNumber(request), request);
        scheduler.queueRequest(targetId, kind, order, argument);
    }

    /** Returns the cancels that kills have queued in this process. It is not replicated state. */
    public long getKillCancelCount() {
        return killCancelCount;
    }

    /**
     * Queues a cancel that the gateway makes itself. Returns false if the order is finished or already has one. If that
     * is the strategy's, which the venue may refuse, {@link #getCancelIntent} keeps {@code reason}.
     */
    public boolean tryCancelOrder(int order, Reason reason) {
        boolean isCancelable = orders.isCancelable(order);
        if (isCancelable) {
            queueCancel(order, 0, reason);
        } else if (orders.isSet(order, OrderTable.IS_OPEN)
                && orders.getCancelReason(order) == Reason.CANCEL_REQUESTED
                && state.layers.getOrderLayer(order).hasUnorderedAmendments()
                && getCancelIntent(order) == Reason.NONE) {
            orders.addExtension(order);
            orders.extensions.set(order, OrderExtensionTable.CANCEL_INTENT, reason.value());
        }
        return isCancelable;
    }

    /** Returns why an order must end even if the venue refuses its strategy's pending cancel, or NONE. */
    public Reason getCancelIntent(int order) {
        long reasonCode = orders.extensions.get(orders.getExtension(order), OrderExtensionTable.CANCEL_INTENT);
        int strategyId = orders.getInt(order, OrderTable.STRATEGY_ID);
        if (reasonCode == 0 && isCoveredByLatestBulkCancel(strategyId, order)) {
            reasonCode = strategies.get(strategyId, StrategyTable.LAST_BULK_CANCEL_REASON);
        }
        return Reason.get((short) reasonCode);
    }

    /** A bulk cancel passes over an order with a pending cancel, so the order records which ones cover it. */
    private void recordFirstBulkCancel(int order) {
        int strategyId = OrderTable.STRATEGY_ID.getInt(orders.getWords(), ORDERS.getOffset(order));
        // Before a strategy's first bulk cancel, the default of 0 names the same ones, and needs no extension.
        if (StrategyTable.BULK_CANCEL_NUMBER.isSet(strategies.getWords(), STRATEGIES.getOffset(strategyId))
                && state.layers.getOrderLayer(order).hasUnorderedAmendments()
                && !strategies.hasBulkCancel(strategyId)) {
            excludeFromStartedBulkCancels(strategyId, order);
        }
    }

    private boolean isCoveredByLatestBulkCancel(int strategyId, int order) {
        return orders.getFirstBulkCancelNumber(order) <= strategies.get(strategyId, StrategyTable.BULK_CANCEL_NUMBER);
    }

    /**
     * Reserves at least {@code quantity} at {@code price} until the open order fills or ends. Terms that would overflow
     * the working notional are not reserved.
     */
    public void disputeOrder(int order, long quantity, long price) {
        orders.addExtension(order);
        orders.extensions.setFlag(order, OrderExtensionTable.IS_DISPUTED, true);
        long buyValue = orders.isSell(order)
                ? 0
                : state.symbols.convertPrice(state.getSymbolId(order), SymbolTable.BUY_FACTOR, Math.abs(price));
        long valuationPrice = Math.max(buyValue, orders.get(order, OrderTable.VALUATION_PRICE));
        long reservedQuantity = Math.max(quantity, orders.get(order, OrderTable.RESERVED_QUANTITY));
        int accountId = orders.getInt(order, OrderTable.ACCOUNT_ID);
        if (exposure.canAddReservation(
                accountId, state.symbols.computeNotional(state.getSymbolId(order), reservedQuantity, valuationPrice))) {
            setReservation(order, reservedQuantity, valuationPrice);
            exposure.reviewPosition(orders.getInt(order, OrderTable.POSITION));
            exposure.reviewAccount(accountId);
        }
    }

    /** Lowers a disputed order's reservation to that of its versions. Returns whether it is still open. */
    public boolean endDispute(int order) {
        orders.extensions.setFlag(order, OrderExtensionTable.IS_DISPUTED, false);
        refreshOrder(order);
        return orders.isSet(order, OrderTable.IS_OPEN);
    }

    /** The order must have a pending cancel. */
    public void setCancelReason(int order, Reason reason) {
        orders.set(order, OrderTable.CANCEL_REASON, reason.value());
    }

    /** Makes an open order cancelable again, after the venue has rejected its cancel. */
    public void clearPendingCancel(int order) {
        orders.set(order, OrderTable.CANCEL_REASON, Reason.NONE.value());
        int strategyId = orders.getInt(order, OrderTable.STRATEGY_ID);
        state.cancelableOrders.addOrder(strategyId, order);
        if (hasConcurrentBulkCancel(strategyId)) {
            excludeFromStartedBulkCancels(strategyId, order);
        }
    }

    /** A bulk cancel covers the orders that were cancelable at its start, however many steps it takes. */
    private boolean hasConcurrentBulkCancel(int strategyId) {
        return group.isSet(GroupTable.BULK_CANCEL_COUNT) && strategies.hasBulkCancel(strategyId);
    }

    private boolean hasReservedBulkCancel(int strategyId) {
        return state.overtakenRequests.size() > 0
                && strategies.isSet(strategyId, StrategyTable.HAS_RESERVED_BULK_CANCEL);
    }

    /** An order stays excluded from a reserved bulk cancel that it has overtaken. */
    private void excludeFromStartedBulkCancels(int strategyId, int order) {
        long number = 1 + strategies.get(strategyId, StrategyTable.BULK_CANCEL_NUMBER);
        orders.setFirstBulkCancelNumber(order, Math.max(number, orders.getFirstBulkCancelNumber(order)));
    }

    /** Finishes an open order with a CANCELED or REJECTED event. */
    public void endOrder(int order, EventType type, Reason reason) {
        events.publishRecord(
                createEventHeader(order, type.value(), reason),
                orders.getCurrentId(order),
                type == EventType.CANCELED ? orders.getOpenQuantity(order) : 0,
                0,
                0,
                EventHistory.NOT_FOUND);
        finishOrder(order);
    }

    /** Releases an open order's reservation. The row is deleted unless a request of the order is unanswered. */
    public void finishOrder(int order) {
        images.preserveOrder(order);
        long[] words = orders.getWords();
        long offset = ORDERS.getOffset(order);
        long quantity = OrderTable.RESERVED_QUANTITY.get(words, offset);
        countOpenOrder(OrderTable.STRATEGY_ID.getInt(words, offset), OrderTable.SESSION_ID.getInt(words, offset), -1);
        state.orderScopes.removeOrder(order);
        state.ownBooks.removeOrder(OrderTable.ACCOUNT_ID.getInt(words, offset), order);
        exposure.addReservation(
                OrderTable.ACCOUNT_ID.getInt(words, offset),
                OrderTable.POSITION.getInt(words, offset),
                OrderTable.ATTRIBUTES.get(words, offset),
                -quantity,
                -state.symbols.computeNotional(
                        OrderTerms.getSymbolId(OrderTable.ATTRIBUTES.get(words, offset)),
                        quantity,
                        OrderTable.VALUATION_PRICE.get(words, offset)));
        if (OrderTable.UNANSWERED_COUNT.isSet(words, offset)) {
            orders.closeOrder(order);
        } else {
            deleteOrder(order);
        }
    }

    /** Recomputes an open order's reservation, and finishes the order if no version of it has quantity left. */
    private void refreshOrder(int order) {
        updateReservation(order);
        if (!orders.isSet(order, OrderTable.RESERVED_QUANTITY)) {
            finishOrder(order);
        }
    }

    /** Removes a request that was answered or will never be sent. A replace stops counting toward the reservation. */
    public void retireRequest(int request) {
        int order = RequestTable.ORDER.getInt(requests.getWords(), REQUESTS.getOffset(request));
        int kind = RequestTable.KIND.getInt(requests.getWords(), REQUESTS.getOffset(request));
        if (RequestTable.LAYER_DATA.isSet(requests.getWords(), REQUESTS.getOffset(request))) {
            state.layers.getOrderLayer(order).forgetRequest(request);
        }
        removeRequest(requests.getSessionId(request), requests.getNumber(request), request, kind, order);
    }

    /** As {@link #retireRequest}, with the request's columns, after its layer has forgotten it. */
    public void removeRequest(int sessionId, long number, int request, int kind, int order) {
        if (kind == RequestTable.REPLACE) {
            state.replaceChainIndex.settleAlias(requests.getInt(request, RequestTable.ARGUMENT));
            if (orders.isSet(order, OrderTable.IS_OPEN)) {
                refreshOrder(order);
            }
        }
        requests.removeRequest(sessionId, number, request);
        if (order != NO_ROW) {
            countRequest(order, kind, -1);
            if (!orders.removeUnansweredRequest(order)) {
                deleteOrder(order);
            }
        }
    }

    /** Reserves the largest remaining quantity at the highest valuation price among the versions of an open order. */
    private void updateReservation(int order) {
        if (orders.isDisputed(order)) {
            return;
        }
        long quantity = orders.get(order, OrderTable.QUANTITY);
        if (orders.getPendingReplaceCount(order) > 0) {
            quantity = Math.max(quantity, state.replaceChainIndex.pending.getMaxQuantity(order));
        }
        setReservation(
                order,
                Math.max(0, quantity - orders.getFilledQuantity(order)),
                state.isValuedAtBandTop(order)
                        ? orders.get(order, OrderTable.VALUATION_PRICE)
                        : state.symbols.convertPrice(
                                state.getSymbolId(order), SymbolTable.BUY_FACTOR, state.getHighestPrice(order)));
    }

    private void setReservation(int order, long quantity, long valuationPrice) {
        long oldQuantity = orders.get(order, OrderTable.RESERVED_QUANTITY);
        exposure.addReservation(
                orders.getInt(order, OrderTable.ACCOUNT_ID),
                orders.getInt(order, OrderTable.POSITION),
                orders.getAttributes(order),
                quantity - oldQuantity,
                state.symbols.computeNotional(state.getSymbolId(order), quantity, valuationPrice)
                        - state.getReservedNotional(order));
        orders.setReservation(order, quantity, valuationPrice);
        state.ownBooks.updateOrder(orders.getInt(order, OrderTable.ACCOUNT_ID), order);
    }

    private void countOpenOrder(int strategyId, int sessionId, int increment) {
        SessionTable.OPEN_ORDER_COUNT.add(state.sessions.getWords(), SESSIONS.getOffset(sessionId), increment);
        StrategyTable.OPEN_ORDER_COUNT.add(strategies.getWords(), STRATEGIES.getOffset(strategyId), increment);
        group.add(GroupTable.OPEN_ORDER_COUNT, increment);
    }

    private void countRequest(int order, int kind, int increment) {
        long[] words = orders.getWords();
        long offset = ORDERS.getOffset(order);
        if (kind == RequestTable.CANCEL) {
            long session = SESSIONS.getOffset(OrderTable.SESSION_ID.getInt(words, offset));
            SessionTable.UNANSWERED_CANCEL_COUNT.add(state.sessions.getWords(), session, increment);
        } else {
            long strategy = STRATEGIES.getOffset(OrderTable.STRATEGY_ID.getInt(words, offset));
            StrategyTable.UNANSWERED_ADMISSION_COUNT.add(strategies.getWords(), strategy, increment);
        }
    }

    private void deleteOrder(int order) {
        state.layers.getOrderLayer(order).recordDeletedOrder(order);
        if (orders.hasExtension(order)) {
            state.replaceChainIndex.deleteChain(order);
        }
        orders.deleteOrder(order);
    }
}
