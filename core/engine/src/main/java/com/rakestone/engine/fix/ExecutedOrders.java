package com.rakestone.engine.fix;

import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.risk.Amounts;
import com.rakestone.engine.state.DetachedOrderTable;
import com.rakestone.engine.state.DetachedOutcomeTable;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.State;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.OrderKeys;

/** Identifies the order of an execution by any of its ClOrdIDs, also after its deletion. It holds the last one found. */
final class ExecutedOrders {
    /** See {@link OrderKeys}; {@link OrderKeys#NONE} if the order is unknown, and the other fields are then 0. */
    long orderKey;

    long orderId;
    long currentId;

    /** The sum of the order's fills, which no bust lowers. */
    long filledQuantity;

    /** See {@link DetachedOutcomeTable#PRICE}; 0 unless the order is deleted and awaits its final event. */
    long highestPrice;

    private final FixServices fix;
    private final State state;
    private final OrderIdentityTable identities;
    private int identityRow;
    private int outcomeRow;

    ExecutedOrders(FixServices fix) {
        this.fix = fix;
        state = fix.state;
        identities = fix.orderIdentities;
    }

    /** Returns the row of the undeleted order that {@code message} names, or {@code NO_ROW}. */
    int findLiveOrder(int sessionId, InboundMessage message) {
        if (message.tradingDay != state.group.getTradingDay()) {
            return NO_ROW;
        }
        int order = state.orders.findRow(message.strategyId, message.clientOrderId);
        if (order == NO_ROW) {
            order = state.replaceChainIndex.findOrder(message.strategyId, message.clientOrderId);
        }
        return state.orders.getInt(order, OrderTable.SESSION_ID) == sessionId ? order : NO_ROW;
    }

    /** Makes {@code message} name its order, if it has the ID of a cancel, or a replace ID that a live order has lost. */
    void resolveOrderId(int sessionId, InboundMessage message) {
        int idRow = findLiveOrder(sessionId, message) == NO_ROW
                ? identities.findId(message.strategyId, message.tradingDay, message.clientOrderId)
                : NO_ROW;
        if (idRow == NO_ROW) {
            return;
        }
        long reportedId = message.clientOrderId;
        message.strategyId = identities.getInt(idRow, OrderIdentityTable.STRATEGY_ID);
        message.clientOrderId = identities.get(idRow, OrderIdentityTable.ORDER_ID);
        int order = findLiveOrder(sessionId, message);
        identifyOrder(message, order);
        if (order == NO_ROW && !identities.isSet(idRow, OrderIdentityTable.IS_CANCEL)) {
            message.clientOrderId = reportedId;
        } else if (isKnown()) {
            message.clientOrderId = currentId;
        }
    }

    /** {@code order} is the result of {@link #findLiveOrder}. */
    void identifyOrder(InboundMessage message, int order) {
        OrderTable orders = state.orders;
        if (order == NO_ROW) {
            identityRow = identities.findOrder(message.strategyId, message.tradingDay, message.clientOrderId);
            orderKey = identities.get(identityRow, OrderIdentityTable.ORDER_KEY);
            orderId = identities.get(identityRow, OrderIdentityTable.ORDER_ID);
            currentId = identities.get(identityRow, OrderIdentityTable.CURRENT_ID);
            filledQuantity = identities.get(identityRow, OrderIdentityTable.FILLED_QUANTITY);
        } else {
            identityRow = NO_ROW;
            orderKey = OrderKeys.packKey(
                    orders.getInt(order, OrderTable.ACCOUNT_ID), state.getSymbolId(order), orders.getSide(order));
            orderId = orders.get(order, OrderTable.ORDER_ID);
            currentId = orders.getCurrentId(order);
            filledQuantity = orders.getFilledQuantity(order);
        }
        outcomeRow = findOutcome(message);
        highestPrice = state.detachedOutcomes.get(outcomeRow, DetachedOutcomeTable.PRICE);
        if (outcomeRow != NO_ROW) {
            DetachedOutcomeTable outcomes = state.detachedOutcomes;
            orderKey = outcomes.get(outcomeRow, DetachedOutcomeTable.ORDER_KEY);
            orderId = outcomes.getOrderId(outcomeRow);
            currentId = outcomes.get(outcomeRow, DetachedOutcomeTable.CURRENT_ID);
            filledQuantity = outcomes.get(outcomeRow, DetachedOutcomeTable.FILLED_QUANTITY);
        }
    }

    /** Takes an unknown order's identity from its execution, which was booked to {@code bookedKey}. */
    void assumeOrder(InboundMessage message, long bookedKey) {
        orderKey = bookedKey;
        orderId = message.clientOrderId;
        currentId = message.clientOrderId;
    }

    /** Returns whether the order is deleted, and awaits its final event. */
    boolean isDetached() {
        return outcomeRow != NO_ROW;
    }

    /** Returns what busts and corrections have added to {@link #filledQuantity}; 0 for an ended order of an earlier day. */
    long getFillAdjustment(InboundMessage message) {
        return message.tradingDay == state.group.getTradingDay()
                ? fix.fillAdjustments.getFillAdjustment(message.strategyId, orderId)
                : state.detachedOutcomes.get(outcomeRow, DetachedOutcomeTable.FILL_ADJUSTMENT);
    }

    /** Returns the part of {@link #getFillAdjustment} that has changed CumQty; 0 for a deleted order that has had its final event. */
    long getCountedAdjustment(InboundMessage message, int order) {
        return order == NO_ROW
                ? state.detachedOutcomes.get(outcomeRow, DetachedOutcomeTable.COUNTED_ADJUSTMENT)
                : fix.fillAdjustments.getCountedAdjustment(message.strategyId, orderId);
    }

    boolean isKnown() {
        return orderKey != OrderKeys.NONE;
    }

    /** Counts a fill toward the order, unless its own row does. */
    void addLateFill(long quantity) {
        if (identityRow != NO_ROW && quantity > 0) {
            identities.set(
                    identityRow, OrderIdentityTable.FILLED_QUANTITY, Amounts.addSaturated(filledQuantity, quantity));
        }
    }

    /** Later orders can evict the identity of a detached order, however long its venue is absent. */
    private int findOutcome(InboundMessage message) {
        if (state.detachedOutcomes.size() == 0) {
            return NO_ROW;
        }
        long outcomeId = isKnown()
                ? orderId
                : state.detachedOrders.get(
                        state.detachedOrders.findOrder(message.strategyId, message.tradingDay, message.clientOrderId),
                        DetachedOrderTable.OUTCOME_ID);
        return state.detachedOutcomes.findOrder(
                message.strategyId, message.tradingDay, outcomeId == 0 ? message.clientOrderId : outcomeId);
    }
}
