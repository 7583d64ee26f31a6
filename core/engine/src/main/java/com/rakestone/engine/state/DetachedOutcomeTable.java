package com.rakestone.engine.state;

import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.Hashes;
import com.rakestone.engine.table.KeyedTable;
import com.rakestone.engine.table.RowLayout;
import com.rakestone.protocol.OrderKeys;
import java.util.stream.IntStream;

/** The deleted orders that await their final event, keyed by strategy, day and order ID. */
public final class DetachedOutcomeTable extends KeyedTable {
    private static final RowLayout LAYOUT = createKeyedLayout();

    public static final Column SESSION_ID = LAYOUT.addBits("session_id", Short.SIZE);

    /** The venue may have filled more than {@link #QUANTITY}. */
    public static final Column HAS_PENDING_REPLACE = LAYOUT.addFlag("has_pending_replace");

    /** The venue has called one of the order's IDs filled, with a CumQty that is booked. */
    public static final Column HAS_STATED_FILLS = LAYOUT.addFlag("has_stated_fills");

    public static final Column TRADING_DAY = LAYOUT.addBits("trading_day", Integer.SIZE);

    /** See {@link OrderKeys}. */
    public static final Column ORDER_KEY = LAYOUT.addLong("order_key");

    // The latest version that the venue has confirmed.
    public static final Column CURRENT_ID = LAYOUT.addLong("current_id");
    public static final Column QUANTITY = LAYOUT.addLong("quantity");

    /** The highest magnitude of a price that the order has reserved. A row from version 4 has the order's limit. */
    public static final Column PRICE = LAYOUT.addLong("price");

    /** The CumQty of a final report that the fills did not explain; the largest long for a disputed order without one. */
    public static final Column STATED_QUANTITY = LAYOUT.addLong("stated_quantity");

    /** The request number of the latest replace that the venue has confirmed since the detach; 0 for none. */
    public static final Column REPLACE_NUMBER = LAYOUT.addLong("replace_number");

    /** The sum of the order's fills, which no bust lowers. */
    public static final Column FILLED_QUANTITY = LAYOUT.addLong("filled_quantity");

    /** See {@link SentRequestTable#getFillAdjustment}, which has only the current day's orders. */
    public static final Column FILL_ADJUSTMENT = LAYOUT.addLong("fill_adjustment");

    /** The part of {@link #FILL_ADJUSTMENT} that the venue has applied to CumQty, as its own reports have shown. */
    public static final Column COUNTED_ADJUSTMENT = LAYOUT.addLong("counted_adjustment");

    DetachedOutcomeTable() {
        super(LAYOUT, 0);
    }

    public int addOrder(int strategyId, int tradingDay, long orderId) {
        int row = findOrInsertRow(strategyId, computeKey(tradingDay, orderId));
        set(row, TRADING_DAY, tradingDay);
        return row;
    }

    public int findOrder(int strategyId, int tradingDay, long orderId) {
        return findRow(strategyId, computeKey(tradingDay, orderId));
    }

    public long getOrderId(int row) {
        return get(row, KEY) - computeKey(getInt(row, TRADING_DAY), 0);
    }

    public long getOpenQuantity(int row) {
        return Math.max(0, get(row, QUANTITY) - get(row, FILLED_QUANTITY));
    }

    /** Returns the highest CumQty that the booked executions explain. */
    public long getBookedQuantity(int row) {
        return get(row, FILLED_QUANTITY) + Math.max(get(row, COUNTED_ADJUSTMENT), get(row, FILL_ADJUSTMENT));
    }

    public IntStream streamSessionRows(int sessionId) {
        return streamRows().filter(row -> getInt(row, SESSION_ID) == sessionId);
    }

    private static long computeKey(int tradingDay, long orderId) {
        return orderId + Hashes.combineHash(0, tradingDay);
    }
}
