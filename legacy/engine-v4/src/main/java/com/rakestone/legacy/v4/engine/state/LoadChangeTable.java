package com.rakestone.legacy.v4.engine.state;

import com.rakestone.legacy.v4.engine.table.Column;
import com.rakestone.legacy.v4.engine.table.EvictingTable;
import com.rakestone.legacy.v4.engine.table.RowLayout;

/**
 * The change that the latest loads have made to each position, keyed by (account ID, symbol ID). It selects the quantity
 * that is shown for a position in doubt; no limit depends on it. See journal/bugs/late-execution-after-load.md.
 */
public final class LoadChangeTable extends EvictingTable {
    public static final int MAX_ROW_COUNT = 16_384;

    private static final RowLayout LAYOUT = createKeyedLayout();

    /** The last trading day whose executions the file may include. */
    private static final Column LAST_INCLUDED_DAY = LAYOUT.addBits("last_included_day", Integer.SIZE);

    /** 0 once executions have explained it. */
    private static final Column LOAD_CHANGE = LAYOUT.addLong("load_change");

    /** The sum of the executions of those days that have arrived since the latest load. */
    private static final Column LATE_QUANTITY = LAYOUT.addLong("late_quantity");

    LoadChangeTable(GroupTable group) {
        super(LAYOUT, MAX_ROW_COUNT, group, GroupTable.LAST_EVICTED_LOAD_CHANGE);
    }

    /** Adds {@code change} to that of an earlier load that included {@code lastTradedDay}, unless executions followed it. */
    public void recordChange(int accountId, int symbolId, int lastTradedDay, int lastIncludedDay, long change) {
        int row = findRow(accountId, symbolId);
        boolean isContinued = getInt(row, LAST_INCLUDED_DAY) >= lastTradedDay && !isSet(row, LATE_QUANTITY);
        long earlierChange = isContinued ? get(row, LOAD_CHANGE) : 0;
        row = putRow(accountId, symbolId);
        set(row, LAST_INCLUDED_DAY, lastIncludedDay);
        set(row, LOAD_CHANGE, earlierChange + change);
    }

    /** No later execution counts as included in the position's loads so far. */
    public void forgetChange(int accountId, int symbolId) {
        int row = findRow(accountId, symbolId);
        if (row != NO_ROW) {
            set(row, LOAD_CHANGE, 0);
        }
    }

    /** Returns the loads' change if the late executions now sum to it, and otherwise 0. */
    public long addLateExecution(int accountId, int symbolId, int tradingDay, long positionChange) {
        int row = findRow(accountId, symbolId);
        long loadChange = get(row, LOAD_CHANGE);
        if (loadChange == 0
                || tradingDay > getInt(row, LAST_INCLUDED_DAY)
                || add(row, LATE_QUANTITY, positionChange) != loadChange) {
            return 0;
        }
        set(row, LOAD_CHANGE, 0);
        return loadChange;
    }
}
