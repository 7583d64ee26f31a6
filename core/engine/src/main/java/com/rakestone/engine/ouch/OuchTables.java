package com.rakestone.engine.ouch;

import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.state.Strides;
import com.rakestone.protocol.OrderKeys;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.Scale;

/** The tables of the OUCH layer. */
final class OuchTables {
    final State state;
    final OuchSessionTable sessions = new OuchSessionTable();
    final OuchOrderTable orders = new OuchOrderTable();
    final DeletedOrderTable deletedOrders = new DeletedOrderTable();
    final HeldBustTable heldBusts = new HeldBustTable();

    /** Adds the tables to the state's digest and snapshots. */
    OuchTables(State state) {
        this.state = state;
        state.tables
                .addTable("ouch_sessions", sessions)
                .addTable("ouch_orders", orders)
                .addTable("ouch_deleted_orders", deletedOrders)
                .addTable("ouch_held_busts", heldBusts)
                .addTable("ouch_held_bust_status", heldBusts.status);
    }

    boolean isOuchSession(int sessionId) {
        return state.sessions.isConfigured(sessionId)
                && state.sessions.get(sessionId, SessionTable.LAYER_ID) == OuchLayer.ID;
    }

    Scale getScale(int order) {
        long attributes = OrderTable.ATTRIBUTES.get(state.orders.getWords(), Strides.ORDERS.getOffset(order));
        return state.symbols.getScale(OrderTerms.getSymbolId(attributes));
    }

    /** Keeps what a later report of {@code order} needs, if the order may still work at its venue. */
    void recordDeletedOrder(int order) {
        if (!orders.containsOrder(order)) {
            return;
        }
        OrderTable terms = state.orders;
        int row = deletedOrders.findOrInsertRow(
                terms.getInt(order, OrderTable.SESSION_ID), orders.get(order, OuchOrderTable.USER_REF_NUM));
        deletedOrders.set(row, DeletedOrderTable.STRATEGY_ID, terms.get(order, OrderTable.STRATEGY_ID));
        deletedOrders.set(
                row, DeletedOrderTable.IS_CANCEL_PENDING, orders.get(order, OuchOrderTable.IS_CANCEL_PENDING));
        deletedOrders.set(row, DeletedOrderTable.TRADING_DAY, state.group.getTradingDay());
        deletedOrders.set(row, DeletedOrderTable.OPEN_SHARES, orders.get(order, OuchOrderTable.OPEN_SHARES));
        deletedOrders.set(row, DeletedOrderTable.ORDER_ID, terms.get(order, OrderTable.ORDER_ID));
        deletedOrders.set(row, DeletedOrderTable.CURRENT_ID, terms.getCurrentId(order));
        deletedOrders.set(row, DeletedOrderTable.ORDER_KEY, getOrderKey(order));
        orders.removeOrder(order);
    }

    long getOrderKey(int order) {
        return OrderKeys.packKey(
                state.orders.getInt(order, OrderTable.ACCOUNT_ID),
                state.getSymbolId(order),
                state.orders.getSide(order));
    }
}
