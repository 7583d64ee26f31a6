package com.rakestone.engine.fix;

import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.KeyedTable;
import com.rakestone.engine.table.RowLayout;
import java.util.function.BooleanSupplier;

/** The final reports of the current day that await a held execution, keyed by (strategy ID, order ID). */
final class DeferredEndTable extends KeyedTable {

    private static final RowLayout LAYOUT = createKeyedLayout();
    static final Column CUMULATIVE_QUANTITY = LAYOUT.addLong("cumulative_quantity");
    static final Column ANSWERS_CANCEL = LAYOUT.addFlag("answers_cancel");

    private final OrderTable orders;
    private final BooleanSupplier hasRoom;

    DeferredEndTable(OrderTable orders, BooleanSupplier hasRoom) {
        super(LAYOUT, 0);
        this.orders = orders;
        this.hasRoom = hasRoom;
    }

    /** Returns false if the table is full. */
    boolean tryDeferEnd(int order, long cumulativeQuantity, boolean answersCancel) {
        if (!hasRoom.getAsBoolean()) {
            return false;
        }
        int row = findOrInsertRow(orders.getInt(order, OrderTable.STRATEGY_ID), orders.get(order, OrderTable.ORDER_ID));
        set(row, CUMULATIVE_QUANTITY, cumulativeQuantity);
        setFlag(row, ANSWERS_CANCEL, answersCancel);
        return true;
    }

    int findDeferredEnd(int order) {
        return findRow(orders.getInt(order, OrderTable.STRATEGY_ID), orders.get(order, OrderTable.ORDER_ID));
    }
}
