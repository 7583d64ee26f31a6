package com.rakestone.engine.state;

import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.Hashes;
import com.rakestone.engine.table.KeyedTable;
import com.rakestone.engine.table.RowLayout;
import com.rakestone.protocol.VenueReport;

/**
 * The group's latest executions on sequenced sessions, whose venues may repeat one under a new number or correct it by
 * its ID. The key includes the day and the side: IDs may restart daily, and the two sides of a trade may share one.
 */
public final class RecentExecutionTable extends KeyedTable {
    /** The full table takes about 11 MiB. */
    public static final int MAX_ROW_COUNT = 1 << 17;

    private static final RowLayout LAYOUT = createKeyedLayout();
    private static final Column STRATEGY_ID = LAYOUT.addBits("strategy_id", Short.SIZE);
    private static final Column ACCOUNT_ID = LAYOUT.addRowNumber("account_id");
    private static final Column SYMBOL_ID = LAYOUT.addRowNumber("symbol_id");
    private static final Column QUANTITY = LAYOUT.addLong("quantity");
    private static final Column PRICE = LAYOUT.addLong("price");

    /** The ID that the fill's message named, which a repetition names too. */
    public static final Column CLIENT_ORDER_ID = LAYOUT.addLong("client_order_id");

    public static final Column IS_BUSTED = LAYOUT.addFlag("is_busted");
    /** The execution that has replaced this one; 0 if none. */
    public static final Column CORRECTION_ID = LAYOUT.addLong("correction_id");

    private final GroupTable group;

    RecentExecutionTable(GroupTable group) {
        super(LAYOUT, 0);
        this.group = group;
    }

    /** Returns the row with the session, day, side and execution ID of {@code report}, or {@code NO_ROW}. */
    public int findExecution(VenueReport report) {
        return findRow(report.sessionId, computeKey(report));
    }

    /** Returns the row of {@code report}, which replaces one with its key, or else the oldest of a full table. */
    public int putExecution(VenueReport report) {
        int row = findExecution(report);
        if (row == NO_ROW && size() == MAX_ROW_COUNT) {
            // Rows are allocated lowest first and freed only here, so they age in row order.
            row = group.getInt(GroupTable.LAST_EVICTED_EXECUTION) % MAX_ROW_COUNT + 1;
            group.set(GroupTable.LAST_EVICTED_EXECUTION, row);
        }
        if (row != NO_ROW) {
            deleteRow(row);
        }
        row = insertRow(report.sessionId, computeKey(report));
        set(row, STRATEGY_ID, report.strategyId);
        set(row, ACCOUNT_ID, report.accountId);
        set(row, SYMBOL_ID, report.symbolId);
        set(row, QUANTITY, report.quantity);
        set(row, PRICE, report.price);
        return row;
    }

    public boolean hasEvictedRows() {
        return group.isSet(GroupTable.LAST_EVICTED_EXECUTION);
    }

    public boolean hasTerms(int row, VenueReport report) {
        return get(row, STRATEGY_ID) == report.strategyId
                && get(row, QUANTITY) == report.quantity
                && get(row, PRICE) == report.price;
    }

    /** Returns whether {@code report} names another symbol than the row, as where IDs are unique only for each symbol. */
    public boolean hasOtherSymbol(int row, VenueReport report) {
        return report.symbolId >= 0 && get(row, SYMBOL_ID) != report.symbolId;
    }

    public void copyTerms(int row, VenueReport report) {
        report.accountId = getInt(row, ACCOUNT_ID);
        report.symbolId = getInt(row, SYMBOL_ID);
        report.quantity = get(row, QUANTITY);
        report.price = get(row, PRICE);
    }

    private static long computeKey(VenueReport report) {
        return report.executionId + Hashes.combineHash(0, (long) report.tradingDay << Byte.SIZE | report.sideCode);
    }
}
