package com.rakestone.legacy.v4.engine.state;

import com.rakestone.legacy.v4.engine.table.Column;
import com.rakestone.legacy.v4.engine.table.KeyedTable;
import com.rakestone.legacy.v4.engine.table.RowLayout;

/**
 * By how much a position may be higher or lower than its net quantity, keyed by (account ID, position row). Both
 * quantities are part of the position's working ones, so the row of the position outlasts the day.
 */
public final class DoubtfulPositionTable extends KeyedTable {
    public static final int MAX_ROW_COUNT = 16_384;

    private static final RowLayout LAYOUT = createKeyedLayout();

    public static final Column ACCOUNT_ID = OWNER;
    public static final Column POSITION = KEY;
    public static final Column RESERVED_BUYS = LAYOUT.addLong("reserved_buys");
    public static final Column RESERVED_SELLS = LAYOUT.addLong("reserved_sells");

    DoubtfulPositionTable() {
        super(LAYOUT, 0);
    }
}
