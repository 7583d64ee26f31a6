package com.rakestone.legacy.v4.engine.state;

import com.rakestone.legacy.v4.engine.table.Column;
import com.rakestone.legacy.v4.engine.table.RingTable;
import com.rakestone.legacy.v4.engine.table.RowLayout;

/** Unix time minus journal time, from the start of each of the latest epochs. Journal time omits an outage of the whole group. */
public final class WallClockOffsetTable extends RingTable {
    private static final int CAPACITY = 64;

    private static final RowLayout LAYOUT = new RowLayout();
    public static final Column JOURNAL_TIME_NS = LAYOUT.addLong("journal_time_ns");
    public static final Column OFFSET_NS = LAYOUT.addLong("offset_ns");

    WallClockOffsetTable() {
        super(LAYOUT, CAPACITY);
    }

    public void appendOffset(EntryContext context) {
        int row = appendRow();
        set(row, JOURNAL_TIME_NS, context.journalTimeNs);
        set(row, OFFSET_NS, context.wallClockNs - context.journalTimeNs);
    }
}
