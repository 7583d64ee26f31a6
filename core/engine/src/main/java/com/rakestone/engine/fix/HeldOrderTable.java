package com.rakestone.engine.fix;

import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.Hashes;
import com.rakestone.engine.table.KeyedTable;
import com.rakestone.engine.table.RowLayout;

/** The orders that have rows in the {@link HeldExecutionTable}. */
final class HeldOrderTable extends KeyedTable {
    private static final RowLayout LAYOUT = createKeyedLayout();
    private static final Column EXECUTION_COUNT = LAYOUT.addRowNumber("execution_count");

    /** The sum of the held fills, each of which may be a repetition. */
    private static final Column FILL_QUANTITY = LAYOUT.addLong("fill_quantity");

    HeldOrderTable() {
        super(LAYOUT, 0);
        limitGrowth(HeldExecutionTable.MAX_CAPACITY);
    }

    static long computeKey(int strategyId, int tradingDay, long orderId) {
        return orderId + Hashes.combineHash(0, (long) tradingDay << Short.SIZE | strategyId);
    }

    int findOrder(int strategyId, int tradingDay, long orderId) {
        return size() == 0 ? NO_ROW : findRow(0, computeKey(strategyId, tradingDay, orderId));
    }

    /** Returns the sum of the held fills of an undeleted order. */
    long getFillQuantity(State state, int order) {
        int row = findOrder(
                state.orders.getInt(order, OrderTable.STRATEGY_ID),
                state.group.getTradingDay(),
                state.orders.get(order, OrderTable.ORDER_ID));
        return Math.max(0, get(row, FILL_QUANTITY));
    }

    void addExecution(long key, long fillQuantity) {
        int row = findOrInsertRow(0, key);
        add(row, EXECUTION_COUNT, 1);
        add(row, FILL_QUANTITY, fillQuantity);
    }

    /** An execution that version 4 has held is in no row. */
    void removeExecution(long key, long fillQuantity) {
        int row = findRow(0, key);
        if (get(row, EXECUTION_COUNT) > 1) {
            add(row, EXECUTION_COUNT, -1);
            add(row, FILL_QUANTITY, -fillQuantity);
        } else if (row != NO_ROW) {
            deleteRow(row);
        }
    }
}
