package com.rakestone.legacy.v4.engine.state;

import static com.rakestone.legacy.v4.engine.api.LimitValues.UNSET;
import static com.rakestone.legacy.v4.engine.table.SlotTable.NO_ROW;

import com.rakestone.legacy.v4.engine.table.Column;
import com.rakestone.legacy.v4.engine.table.ListTable;
import com.rakestone.legacy.v4.engine.table.RowLayout;
import com.rakestone.legacy.v4.protocol.reference.LimitType;

/**
 * A set of per-symbol limits, stored as a sparse set: a position has an override only if it points to a row that points
 * back to it. Truncating the table therefore removes every override without visiting a position.
 */
public final class OverrideTable extends ListTable {
    private static final RowLayout LAYOUT = new RowLayout();
    public static final Column POSITION = LAYOUT.addRowNumber("position");
    public static final Column ACCOUNT_ID = LAYOUT.addRowNumber("account_id");
    private static final Column MAX_LONG = LAYOUT.addLong("max_long");
    private static final Column MAX_SHORT = LAYOUT.addLong("max_short");

    /** The {@link StagingStatusTable#BEGIN_INDEX} of the last limits file that had a row for this override. */
    public static final Column RETAINED_INDEX = LAYOUT.addLong("retained_index");

    /** In the header row: the number of limits that are set. */
    private static final Column LIMIT_COUNT = MAX_LONG;

    private final PositionTable positions;
    private final Column rowColumn;

    /** {@code rowColumn} is the column of {@code positions} that points into this table. */
    OverrideTable(int initialCapacity, PositionTable positions, Column rowColumn) {
        super(LAYOUT, initialCapacity);
        this.positions = positions;
        this.rowColumn = rowColumn;
    }

    /** Returns {@code NO_ROW} if {@code position}, which may be {@code NO_ROW}, has no override. */
    public int findOverride(int position) {
        int row = positions.getInt(position, rowColumn);
        return row != NO_ROW && row <= size() && getInt(row, POSITION) == position ? row : NO_ROW;
    }

    @Override
    public void truncateRows() {
        super.truncateRows();
        set(HEADER_ROW, LIMIT_COUNT, 0);
    }

    public long getLimitCount() {
        return get(HEADER_ROW, LIMIT_COUNT);
    }

    public int countLimits(int row) {
        return (isSet(row, MAX_LONG) ? 1 : 0) + (isSet(row, MAX_SHORT) ? 1 : 0);
    }

    public long getLimit(int position, LimitType type) {
        int row = findOverride(position);
        return row != NO_ROW && type.isPerSymbol() ? get(row, getLimitColumn(type)) + UNSET : UNSET;
    }

    public void setLimit(int position, LimitType type, long value) {
        int row = findOverride(position);
        if (row == NO_ROW) {
            row = appendRow();
            set(row, POSITION, position);
            set(row, ACCOUNT_ID, positions.get(position, PositionTable.ACCOUNT_ID));
            positions.set(position, rowColumn, row);
        }
        int oldCount = countLimits(row);
        set(row, getLimitColumn(type), value - UNSET);
        add(HEADER_ROW, LIMIT_COUNT, countLimits(row) - oldCount);
    }

    private static Column getLimitColumn(LimitType type) {
        return type == LimitType.MAX_LONG_POSITION ? MAX_LONG : MAX_SHORT;
    }
}
