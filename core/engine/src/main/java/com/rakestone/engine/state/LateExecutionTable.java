package com.rakestone.engine.state;

import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.RingTable;
import com.rakestone.engine.table.RowLayout;

/** The latest busts, corrections and fills of closed days, so that a load can keep those that follow its cutoff. */
public final class LateExecutionTable extends RingTable {
    public static final int MAX_ROW_COUNT = 4096;

    private static final RowLayout LAYOUT = new RowLayout();

    public static final Column ACCOUNT_ID = LAYOUT.addRowNumber("account_id");
    public static final Column SYMBOL_ID = LAYOUT.addRowNumber("symbol_id");
    public static final Column TRADING_DAY = LAYOUT.addBits("trading_day", Integer.SIZE);
    public static final Column VENUE_TIME_NS = LAYOUT.addLong("venue_time_ns");
    public static final Column POSITION_CHANGE = LAYOUT.addLong("position_change");
    public static final Column JOURNAL_INDEX = LAYOUT.addLong("journal_index");

    LateExecutionTable() {
        super(LAYOUT, MAX_ROW_COUNT);
    }
}
