package com.rakestone.engine.state;

import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.KeyedTable;
import com.rakestone.engine.table.RowLayout;

/**
 * The day's ranges of shed IDs, keyed by (strategy ID, index). Each ID in a range that has no outcome belongs to a request
 * that the client has shed. All runs of one client instance have the same first ID, so an instance has one range.
 */
public final class ShedRangeTable extends KeyedTable {
    /** Bounds a search. Later logons get no send window, and the range of a client that sheds without one is merged. */
    public static final int MAX_RANGES_PER_STRATEGY = 1024;

    /** Bounds the heap. From this size, no logon gets a send window, so each strategy adds at most one more range. */
    public static final int MAX_SHARED_RANGE_COUNT = 32_768;

    private static final RowLayout LAYOUT = createKeyedLayout();
    /** The range was added beyond {@link #MAX_SHARED_RANGE_COUNT}, so the strategy's later ones are merged into it. */
    private static final Column IS_FINAL = LAYOUT.addFlag("is_final");

    private static final Column FIRST_ID = LAYOUT.addLong("first_id");
    private static final Column LAST_ID = LAYOUT.addLong("last_id");

    private final StrategyTable strategies;

    ShedRangeTable(StrategyTable strategies) {
        super(LAYOUT, 0);
        this.strategies = strategies;
    }

    public void addRange(int strategyId, long firstId, long lastId) {
        int rangeCount = strategies.getInt(strategyId, StrategyTable.SHED_RANGE_COUNT);
        int row = findRow(strategyId, rangeCount - 1);
        if (row == NO_ROW
                || (get(row, FIRST_ID) != firstId && rangeCount < MAX_RANGES_PER_STRATEGY && !isSet(row, IS_FINAL))) {
            row = findOrInsertRow(strategyId, rangeCount);
            setFlag(row, IS_FINAL, size() > MAX_SHARED_RANGE_COUNT);
            strategies.add(strategyId, StrategyTable.SHED_RANGE_COUNT, 1);
            set(row, FIRST_ID, firstId);
            set(row, LAST_ID, lastId);
        } else {
            set(row, FIRST_ID, Math.min(firstId, get(row, FIRST_ID)));
            set(row, LAST_ID, Math.max(lastId, get(row, LAST_ID)));
        }
        strategies.set(
                strategyId,
                StrategyTable.LAST_SHED_ID,
                Math.max(lastId, strategies.get(strategyId, StrategyTable.LAST_SHED_ID)));
    }

    public boolean isFull(int strategyId) {
        return strategies.get(strategyId, StrategyTable.SHED_RANGE_COUNT) == MAX_RANGES_PER_STRATEGY
                || size() >= MAX_SHARED_RANGE_COUNT;
    }

    public boolean containsId(int strategyId, long clientOrderId) {
        if (clientOrderId > strategies.get(strategyId, StrategyTable.LAST_SHED_ID)) {
            return false;
        }
        for (int index = strategies.getInt(strategyId, StrategyTable.SHED_RANGE_COUNT) - 1; index >= 0; index--) {
            int row = findRow(strategyId, index);
            if (clientOrderId >= get(row, FIRST_ID) && clientOrderId <= get(row, LAST_ID)) {
                return true;
            }
        }
        return false;
    }
}
