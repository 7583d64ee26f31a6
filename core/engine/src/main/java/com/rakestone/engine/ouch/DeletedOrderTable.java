package com.rakestone.engine.ouch;

import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.KeyedTable;
import com.rakestone.engine.table.RowLayout;
import com.rakestone.protocol.OrderKeys;
import java.util.List;

/**
 * The orders that a detach or an import has ended while the venue may still report them, keyed by session ID and
 * UserRefNum. A report names only that number.
 */
final class DeletedOrderTable extends KeyedTable {
    private static final RowLayout LAYOUT = createKeyedLayout();

    static final Column STRATEGY_ID = LAYOUT.addBits("strategy_id", Short.SIZE);
    static final Column IS_CANCEL_PENDING = LAYOUT.addFlag("is_cancel_pending");
    static final Column TRADING_DAY = LAYOUT.addBits("trading_day", Integer.SIZE);
    static final Column OPEN_SHARES = LAYOUT.addBits("open_shares", Integer.SIZE);
    static final Column ORDER_ID = LAYOUT.addLong("order_id");
    static final Column CURRENT_ID = LAYOUT.addLong("current_id");

    /** See {@link OrderKeys}. */
    static final Column ORDER_KEY = LAYOUT.addLong("order_key");

    DeletedOrderTable() {
        super(LAYOUT, 0);
    }

    /** Returns the order's row under the UserRefNum of its replace. */
    int moveOrder(int row, long userRefNum) {
        int newRow = findOrInsertRow(getInt(row, OWNER), userRefNum);
        if (newRow != row) {
            for (Column column : List.of(STRATEGY_ID, TRADING_DAY, ORDER_ID, ORDER_KEY)) {
                set(newRow, column, get(row, column));
            }
            deleteRow(row);
        }
        return newRow;
    }

    /** Deletes the row if {@code shares} is not positive. */
    void setOpenShares(int row, long shares) {
        if (shares > 0) {
            set(row, OPEN_SHARES, shares);
        } else {
            deleteRow(row);
        }
    }

    int[] listSessionRows(int sessionId) {
        return streamRows().filter(row -> get(row, OWNER) == sessionId).toArray();
    }
}
