package com.rakestone.engine.fix;

import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.table.KeyedTable;
import java.util.function.BooleanSupplier;

/** The current day's orders that have ended because the venue did not know them, keyed by (strategy ID, order ID). */
final class AbsentOrderTable extends KeyedTable {

    private final OrderTable orders;
    private final BooleanSupplier hasRoom;

    AbsentOrderTable(OrderTable orders, BooleanSupplier hasRoom) {
        super(createKeyedLayout(), 0);
        this.orders = orders;
        this.hasRoom = hasRoom;
    }

    void recordAbsentOrder(int order) {
        if (hasRoom.getAsBoolean()) {
            findOrInsertRow(orders.getInt(order, OrderTable.STRATEGY_ID), orders.get(order, OrderTable.ORDER_ID));
        }
    }

    boolean isAbsentOrder(int strategyId, long orderId) {
        return findRow(strategyId, orderId) != NO_ROW;
    }
}
