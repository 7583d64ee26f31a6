package com.rakestone.engine.ledger;

import com.rakestone.engine.risk.Amounts;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.EvictingTable;
import com.rakestone.engine.table.Hashes;
import com.rakestone.engine.table.RowLayout;
import com.rakestone.protocol.OrderKeys;
import com.rakestone.protocol.VenueReport;

/**
 * The orders that have had {@link ProvisionalFills}. No event has the time by which those count, and no lookup can list them for
 * a statement, so a row stays as long as the event history has the day of its booking.
 */
final class ProvisionalOrderTable extends EvictingTable {
    /** The full table takes about 0.6 MiB. */
    static final int MAX_ROW_COUNT = 8192;

    private static final RowLayout LAYOUT = createKeyedLayout();
    private static final Column BOOKING_DAY = LAYOUT.addBits("booking_day", Integer.SIZE);
    static final Column TRADING_DAY = LAYOUT.addBits("trading_day", Integer.SIZE);
    static final Column VENUE_ID = LAYOUT.addBits("venue_id", Short.SIZE);
    static final Column CLIENT_ORDER_ID = LAYOUT.addLong("client_order_id");

    /** See {@link OrderKeys}. */
    static final Column ORDER_KEY = LAYOUT.addLong("order_key");

    /** What remains of the fills, and their lowest price. */
    static final Column QUANTITY = LAYOUT.addLong("quantity");

    static final Column PRICE = LAYOUT.addLong("price");

    /** The time of the last booking, which follows every execution that it stands for. */
    static final Column TIME_NS = LAYOUT.addLong("time_ns");

    ProvisionalOrderTable(ImportStatusTable status) {
        super(LAYOUT, MAX_ROW_COUNT, status, ImportStatusTable.LAST_EVICTED_ORDER);
    }

    /** Returns false if a new row would evict one that was booked on the current or the previous trading day. */
    boolean hasCapacity(GroupTable group) {
        int row = findEvictedRow();
        return row == NO_ROW || !group.isRetainedDay(getInt(row, BOOKING_DAY));
    }

    int findOrder(VenueReport report, long orderId) {
        return findRow(report.strategyId, computeKey(report.tradingDay, orderId));
    }

    long getOrderId(int row) {
        return get(row, KEY) - computeKey(getInt(row, TRADING_DAY), 0);
    }

    void addFill(VenueReport fill, long orderId, int venueId, int bookingDay, long timeNs) {
        int row = findOrder(fill, orderId);
        if (row == NO_ROW) {
            row = putRow(fill.strategyId, computeKey(fill.tradingDay, orderId));
        }
        set(row, BOOKING_DAY, bookingDay);
        set(row, TRADING_DAY, fill.tradingDay);
        set(row, VENUE_ID, venueId);
        set(row, CLIENT_ORDER_ID, fill.clientOrderId);
        set(row, ORDER_KEY, OrderKeys.packKey(fill.accountId, fill.symbolId, fill.getSide()));
        set(row, PRICE, isSet(row, QUANTITY) ? Math.min(fill.price, get(row, PRICE)) : fill.price);
        set(row, QUANTITY, Amounts.addSaturated(get(row, QUANTITY), Math.max(0, fill.quantity)));
        set(row, TIME_NS, timeNs);
    }

    /** Version 4 has left no row for its provisional fills. */
    void subtractRelease(VenueReport bust, long orderId) {
        int row = findOrder(bust, orderId);
        if (row != NO_ROW) {
            set(row, QUANTITY, Math.max(0, get(row, QUANTITY) - bust.quantity));
        }
    }

    private static long computeKey(int tradingDay, long orderId) {
        return orderId + Hashes.combineHash(0, tradingDay);
    }
}
