package com.rakestone.engine.ledger;

import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.EvictingTable;
import com.rakestone.engine.table.Hashes;
import com.rakestone.engine.table.RowLayout;
import com.rakestone.protocol.VenueReport;

/**
 * The latest executions that sessions have reported, as a cache of the event history. The key includes the day and the side: IDs may restart daily, and the two sides of a trade may share one.
 */
public final class RecentExecutionTable extends EvictingTable {
    /** The full table takes about 12 MiB. */
    public static final int MAX_ROW_COUNT = 1 << 17;

    private static final RowLayout LAYOUT = createKeyedLayout();
    private static final Column STRATEGY_ID = LAYOUT.addBits("strategy_id", Short.SIZE);
    private static final Column ACCOUNT_ID = LAYOUT.addRowNumber("account_id");
    private static final Column SYMBOL_ID = LAYOUT.addRowNumber("symbol_id");
    public static final Column QUANTITY = LAYOUT.addLong("quantity");
    static final Column PRICE = LAYOUT.addLong("price");

    /** The ID that the fill's message named, which a repetition names too. */
    public static final Column CLIENT_ORDER_ID = LAYOUT.addLong("client_order_id");

    public static final Column IS_BUSTED = LAYOUT.addFlag("is_busted");
    /** The execution that has replaced this one; 0 if none. */
    public static final Column CORRECTION_ID = LAYOUT.addLong("correction_id");

    /** 0 if the order was unknown, and before version 4. */
    public static final Column ORDER_ID = LAYOUT.addLong("order_id");

    /** The bust has preceded the fill, and is not booked yet. */
    public static final Column AWAITS_FILL = LAYOUT.addFlag("awaits_fill");

    /** The row of an order's recovered fills names no ID. It keeps {@code SessionLayer.getFillAdjustment} beyond its day. */
    public static final Column FILL_ADJUSTMENT = CLIENT_ORDER_ID;

    RecentExecutionTable(GroupTable group) {
        super(LAYOUT, MAX_ROW_COUNT, group, GroupTable.LAST_EVICTED_EXECUTION);
    }

    /**
     * Returns the row with the session, day, side and execution ID of {@code report}, or {@code NO_ROW}. Unless {@code
     * orderId} is 0, the row is of that order.
     */
    public int findExecution(VenueReport report, long orderId) {
        return findRow(report.sessionId, selectKey(report, orderId));
    }

    /** Returns the row of {@code report}, which replaces the one that {@link #findExecution} returns. */
    public int putExecution(VenueReport report, long orderId) {
        int row = putRow(report.sessionId, selectKey(report, orderId));
        set(row, ORDER_ID, orderId);
        set(row, STRATEGY_ID, report.strategyId);
        set(row, ACCOUNT_ID, report.accountId);
        set(row, SYMBOL_ID, report.symbolId);
        set(row, QUANTITY, report.quantity);
        set(row, PRICE, report.price);
        return row;
    }

    public boolean isOfStrategy(int row, int strategyId) {
        return row != NO_ROW && get(row, STRATEGY_ID) == strategyId;
    }

    public boolean hasTerms(int row, VenueReport report) {
        return get(row, STRATEGY_ID) == report.strategyId
                && get(row, QUANTITY) == report.quantity
                && get(row, PRICE) == report.price;
    }

    /** Returns whether {@code report} names another symbol than the row, as where IDs are unique only for each symbol. */
    boolean hasOtherSymbol(int row, VenueReport report) {
        return report.symbolId >= 0 && get(row, SYMBOL_ID) != report.symbolId;
    }

    public void copyTerms(int row, VenueReport report) {
        report.accountId = getInt(row, ACCOUNT_ID);
        report.symbolId = getInt(row, SYMBOL_ID);
        report.quantity = get(row, QUANTITY);
        report.price = get(row, PRICE);
    }

    /** If a venue reuses an execution ID for another order, the key of that execution also has its order. */
    private long selectKey(VenueReport report, long orderId) {
        long key = computeKey(report);
        if (orderId == 0) {
            return key;
        }
        long orderSpecificKey = Hashes.combineHash(Hashes.combineHash(key, report.strategyId), orderId);
        int row = findRow(report.sessionId, key);
        boolean isUsable = row == NO_ROW
                ? findRow(report.sessionId, orderSpecificKey) == NO_ROW
                : isOfStrategy(row, report.strategyId)
                        && !hasOtherSymbol(row, report)
                        && (!isSet(row, ORDER_ID) || get(row, ORDER_ID) == orderId);
        return isUsable ? key : orderSpecificKey;
    }

    private static long computeKey(VenueReport report) {
        return report.executionId + Hashes.combineHash(0, (long) report.tradingDay << Byte.SIZE | report.sideCode);
    }
}
