package com.rakestone.legacy.v4.engine.state;

import com.rakestone.legacy.v4.engine.table.Column;
import com.rakestone.legacy.v4.engine.table.KeyedTable;
import com.rakestone.legacy.v4.engine.table.RowLayout;

/**
 * In an unconfirmed restore: the filled notional, without the recovered fills, of the day before the last one that the
 * venues' reports have opened. It has a row for each account.
 */
public final class FormerNotionalTable extends KeyedTable {
    private static final RowLayout LAYOUT = createKeyedLayout();

    public static final Column ACCOUNT_ID = OWNER;
    public static final Column OPENED_DAY = KEY;
    public static final Column FORMER_DAY = LAYOUT.addBits("former_day", Integer.SIZE);
    public static final Column NOTIONAL = LAYOUT.addLong("notional");

    FormerNotionalTable() {
        super(LAYOUT, 0);
    }
}
