package com.rakestone.engine.state;

import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.KeyedTable;
import com.rakestone.engine.table.RowLayout;

/** The sessions whose venues have a mass cancel, keyed by (session ID, 0). Times are journal times. */
public final class MassCancelTable extends KeyedTable {
    private static final RowLayout LAYOUT = createKeyedLayout();

    /** A mask of the scopes in {@code MassCancels}. */
    public static final Column SCOPES = LAYOUT.addBits("scopes", Byte.SIZE);

    /** When the connection's latest mass cancel got its number. */
    public static final Column START_TIME_NS = LAYOUT.addLong("start_time_ns");

    /** Until then, single cancels wait for that mass cancel; 0 once the venue has processed it. */
    public static final Column WAIT_DEADLINE_NS = LAYOUT.addLong("wait_deadline_ns");

    /** No mass cancel starts before this time. */
    public static final Column EARLIEST_TIME_NS = LAYOUT.addLong("earliest_time_ns");

    /** Until then, the venue may still get a mass cancel that covers other sessions; 0 once it has processed that. */
    public static final Column TRANSIT_DEADLINE_NS = LAYOUT.addLong("transit_deadline_ns");

    MassCancelTable() {
        super(LAYOUT, 0);
    }
}
