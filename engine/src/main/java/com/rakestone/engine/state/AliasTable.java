package com.rakestone.engine.state;

import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.KeyedTable;
import com.rakestone.engine.table.RowLayout;

/**
 * The IDs of an order's replaces, keyed by (strategy ID, client order ID). A pending alias is a version that the venue
 * has not answered. A settled one was confirmed, rejected or denied, and only remains a valid target.
 */
public final class AliasTable extends KeyedTable {
    private static final RowLayout LAYOUT = createKeyedLayout();

    public static final Column CLIENT_ORDER_ID = KEY;
    public static final Column ORDER = LAYOUT.addRowNumber("order");
    public static final Column QUANTITY = LAYOUT.addLong("quantity");
    public static final Column PRICE = LAYOUT.addLong("price");
    public static final Column NEXT_ALIAS = LAYOUT.addRowNumber("next_alias");

    private final OrderTable orders;

    AliasTable(int initialCapacity, OrderTable orders) {
        super(LAYOUT, initialCapacity);
        this.orders = orders;
    }

    public int addPendingAlias(int order, long clientOrderId, long quantity, long price) {
        int alias = addAlias(order, clientOrderId, OrderTable.PENDING_ALIASES);
        editRow(alias).set(QUANTITY, quantity).set(PRICE, price);
        orders.add(order, OrderTable.PENDING_REPLACE_COUNT, 1);
        return alias;
    }

    public void addSettledAlias(int order, long clientOrderId) {
        addAlias(order, clientOrderId, OrderTable.SETTLED_ALIASES);
    }

    public void settleAlias(int alias) {
        int order = getInt(alias, ORDER);
        int previous = orders.getInt(order, OrderTable.PENDING_ALIASES);
        if (previous == alias) {
            orders.set(order, OrderTable.PENDING_ALIASES, get(alias, NEXT_ALIAS));
        } else {
            while (getInt(previous, NEXT_ALIAS) != alias) {
                previous = getInt(previous, NEXT_ALIAS);
            }
            set(previous, NEXT_ALIAS, get(alias, NEXT_ALIAS));
        }
        orders.add(order, OrderTable.PENDING_REPLACE_COUNT, -1);
        pushAlias(order, alias, OrderTable.SETTLED_ALIASES);
    }

    /** The order must have no pending alias, and its row must be deleted next. */
    public void deleteAliases(int order) {
        int alias = orders.getInt(order, OrderTable.SETTLED_ALIASES);
        while (alias != NO_ROW) {
            int next = getInt(alias, NEXT_ALIAS);
            deleteRow(alias);
            alias = next;
        }
    }

    private int addAlias(int order, long clientOrderId, Column listHead) {
        int alias = insertRow(orders.getInt(order, OrderTable.STRATEGY_ID), clientOrderId);
        set(alias, ORDER, order);
        pushAlias(order, alias, listHead);
        return alias;
    }

    private void pushAlias(int order, int alias, Column listHead) {
        set(alias, NEXT_ALIAS, orders.get(order, listHead));
        orders.set(order, listHead, alias);
    }
}
