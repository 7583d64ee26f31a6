package com.rakestone.legacy.v4.engine.state;

import com.rakestone.legacy.v4.engine.table.Column;
import com.rakestone.legacy.v4.engine.table.EvictingTable;
import com.rakestone.legacy.v4.engine.table.RowLayout;

/**
 * The latest requests that were overtaken during the lookup of their ID, keyed by (strategy ID, client order ID). Nearly
 * all are retries, which never reach the state machine. An order with an overtaken replace has a row too, under its
 * negated order ID. See journal/bugs/cancel-all-waits-for-lookup.md.
 */
public final class OvertakenRequestTable extends EvictingTable {
    public static final int MAX_ROW_COUNT = 1 << 16;

    private static final RowLayout LAYOUT = createKeyedLayout();
    private static final Column TRADING_DAY = LAYOUT.addBits("trading_day", Integer.SIZE);

    /** The order that a replace would change if its ID is unused; otherwise 0. */
    private static final Column ORDER_ID = LAYOUT.addLong("order_id");

    /** A cancel-all's bulk cancel number, a replace's number among its order's overtaken ones, or an order's count of them. */
    private static final Column NUMBER = LAYOUT.addBits("number", 38);

    /** In an order's row: its overtaken replaces up to this number precede an admitted replace. */
    private static final Column SUPERSEDED_NUMBER = LAYOUT.addBits("superseded_number", 26);

    private final GroupTable group;

    OvertakenRequestTable(GroupTable group) {
        super(LAYOUT, MAX_ROW_COUNT, group, GroupTable.LAST_EVICTED_OVERTAKEN_REQUEST);
        this.group = group;
    }

    public void addRequest(int strategyId, long clientOrderId) {
        findOrPutRow(strategyId, clientOrderId);
    }

    public void addCancelAll(int strategyId, long clientOrderId, long bulkCancelNumber) {
        setRequest(strategyId, clientOrderId, 0, bulkCancelNumber);
    }

    /** A resent replace keeps the number of its first record. */
    public void addReplace(int strategyId, long clientOrderId, long orderId) {
        if (getOrderId(strategyId, clientOrderId) != orderId) {
            int orderRow = findOrPutRow(strategyId, -orderId);
            add(orderRow, NUMBER, 1);
            setRequest(strategyId, clientOrderId, orderId, get(orderRow, NUMBER));
        }
    }

    public boolean containsId(int strategyId, long clientOrderId) {
        return findCurrentRow(strategyId, clientOrderId) != NO_ROW;
    }

    /** Returns 0 unless {@code clientOrderId} is that of an overtaken cancel-all. */
    public long getBulkCancelNumber(int strategyId, long clientOrderId) {
        int row = findCurrentRow(strategyId, clientOrderId);
        return isSet(row, ORDER_ID) ? 0 : get(row, NUMBER);
    }

    /** Returns 0 unless {@code clientOrderId} is that of an overtaken replace. */
    public long getOrderId(int strategyId, long clientOrderId) {
        return get(findCurrentRow(strategyId, clientOrderId), ORDER_ID);
    }

    /** Returns whether a later replace of the order has been admitted, or may have been if the order's row is evicted. */
    public boolean isReplaceSuperseded(int strategyId, long clientOrderId, long orderId) {
        if (size() == 0 || getOrderId(strategyId, clientOrderId) != orderId) {
            return false;
        }
        int orderRow = findCurrentRow(strategyId, -orderId);
        return orderRow == NO_ROW
                || get(findCurrentRow(strategyId, clientOrderId), NUMBER) <= get(orderRow, SUPERSEDED_NUMBER);
    }

    /** Follows the admission of the replace {@code clientOrderId}. */
    public void supersedeEarlierReplaces(int strategyId, long clientOrderId, long orderId) {
        int orderRow = findCurrentRow(strategyId, -orderId);
        if (orderRow != NO_ROW) {
            int row = findCurrentRow(strategyId, clientOrderId);
            set(orderRow, SUPERSEDED_NUMBER, get(get(row, ORDER_ID) == orderId ? row : orderRow, NUMBER));
        }
    }

    private void setRequest(int strategyId, long clientOrderId, long orderId, long number) {
        int row = findOrPutRow(strategyId, clientOrderId);
        set(row, ORDER_ID, orderId);
        set(row, NUMBER, number);
    }

    private int findOrPutRow(int strategyId, long key) {
        int row = findCurrentRow(strategyId, key);
        if (row == NO_ROW) {
            row = putRow(strategyId, key);
            set(row, TRADING_DAY, group.getTradingDay());
        }
        return row;
    }

    private int findCurrentRow(int strategyId, long key) {
        int row = size() == 0 ? NO_ROW : findRow(strategyId, key);
        return getInt(row, TRADING_DAY) == group.getTradingDay() ? row : NO_ROW;
    }
}
