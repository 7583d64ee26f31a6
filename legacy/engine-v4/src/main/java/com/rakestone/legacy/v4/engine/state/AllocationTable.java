package com.rakestone.legacy.v4.engine.state;

import com.rakestone.legacy.v4.engine.table.Column;
import com.rakestone.legacy.v4.engine.table.KeyedTable;
import com.rakestone.legacy.v4.engine.table.RowLayout;
import com.rakestone.legacy.v4.protocol.reference.LimitType;
import java.util.List;
import java.util.stream.IntStream;

/**
 * This group's allocations, one row for each (account, limit type, symbol). A position limit has a <i>base row</i>
 * without a symbol, whose amount applies to every symbol; a symbol's own row adds a signed amount to it.
 */
public final class AllocationTable extends KeyedTable {
    public static final int NO_SYMBOL = -1;

    /** The limits that are divided. The others bound a single order, so every group checks them alone. */
    public static final List<LimitType> TYPES = LimitType.ALL.subList(0, 4);

    private static final RowLayout LAYOUT = createKeyedLayout();

    /** Received minus sent. The home group's allocation is the limit plus this amount. */
    public static final Column AMOUNT = LAYOUT.addLong("amount");

    /** The group asks for more when its unused allocation falls below this amount. */
    public static final Column LOW_WATERMARK = LAYOUT.addLong("low_watermark");

    /** In a member group: the allocations exceed the limit, so no order may add to the usage. */
    public static final Column IS_FROZEN = LAYOUT.addFlag("is_frozen");

    /** In a member group: a position's usage has exceeded the allocation, and no answer has covered it yet. */
    public static final Column IS_OVERDRAWN = LAYOUT.addFlag("is_overdrawn");

    /** In a member: the usage exceeds the allocation, and an unanswered request delays the report to the home group. */
    public static final Column HAS_UNREPORTED_OVERDRAFT = LAYOUT.addFlag("has_unreported_overdraft");

    /** The journal index of this group's unfinished request for allocation; 0 for none. */
    public static final Column REQUEST_INDEX = LAYOUT.addLong("request_index");

    /** In the home group: the number of the latest round of recalls. */
    public static final Column ROUND = LAYOUT.addLong("round");

    /** In the home group: the round that withdraws allocation for the current deficit; 0 without a deficit. */
    public static final Column CUT_ROUND = LAYOUT.addLong("cut_round");

    public static final Column CUT_ROUND_TIME_NS = LAYOUT.addLong("cut_round_time_ns");

    /** In the home group: the deficit remained after every group had released what it was not using. */
    public static final Column IS_OVER_LIMIT = LAYOUT.addFlag("is_over_limit");

    /** Links a base row to its symbols' rows. */
    private static final Column NEXT_SYMBOL_ROW = LAYOUT.addRowNumber("next_symbol_row");

    AllocationTable() {
        super(LAYOUT, 0);
    }

    public int findAllocation(int accountId, LimitType type, int symbolId) {
        return findRow(accountId, toKey(type, symbolId));
    }

    public int findOrAddAllocation(int accountId, LimitType type, int symbolId) {
        int row = findAllocation(accountId, type, symbolId);
        if (row == NO_ROW) {
            row = insertRow(accountId, toKey(type, symbolId));
            if (symbolId != NO_SYMBOL) {
                int baseRow = findOrAddAllocation(accountId, type, NO_SYMBOL);
                set(row, LOW_WATERMARK, get(baseRow, LOW_WATERMARK));
                set(row, NEXT_SYMBOL_ROW, get(baseRow, NEXT_SYMBOL_ROW));
                set(baseRow, NEXT_SYMBOL_ROW, row);
            }
        }
        return row;
    }

    public int getAccountId(int row) {
        return getInt(row, OWNER);
    }

    public LimitType getType(int row) {
        return TYPES.get(getInt(row, KEY) % TYPES.size());
    }

    public int getSymbolId(int row) {
        return getInt(row, KEY) / TYPES.size() + NO_SYMBOL;
    }

    public boolean isBaseRow(int row) {
        return getType(row).isPerSymbol() && getSymbolId(row) == NO_SYMBOL;
    }

    /** Returns {@code NO_ROW} unless {@code row} has a symbol. */
    public int findBaseRow(int row) {
        return getSymbolId(row) == NO_SYMBOL ? NO_ROW : findAllocation(getAccountId(row), getType(row), NO_SYMBOL);
    }

    public IntStream streamSymbolRows(int baseRow) {
        return IntStream.iterate(
                getInt(baseRow, NEXT_SYMBOL_ROW), row -> row != NO_ROW, row -> getInt(row, NEXT_SYMBOL_ROW));
    }

    /** Iterates over an account's rows with a symbol, long ones first. {@code NO_ROW} precedes and follows them. */
    public int findNextSymbolRow(int accountId, int row) {
        int previous = row != NO_ROW ? row : findAllocation(accountId, LimitType.MAX_LONG_POSITION, NO_SYMBOL);
        if (!isSet(previous, NEXT_SYMBOL_ROW) && getType(previous) != LimitType.MAX_SHORT_POSITION) {
            previous = findAllocation(accountId, LimitType.MAX_SHORT_POSITION, NO_SYMBOL);
        }
        return getInt(previous, NEXT_SYMBOL_ROW);
    }

    private static long toKey(LimitType type, int symbolId) {
        return (long) (symbolId - NO_SYMBOL) * TYPES.size() + type.getIndex();
    }
}
