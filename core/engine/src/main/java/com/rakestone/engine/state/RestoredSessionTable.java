package com.rakestone.engine.state;

import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.KeyedTable;
import com.rakestone.engine.table.RowLayout;

/** The progress of each session in an unconfirmed restore. A session without a row has made none. */
public final class RestoredSessionTable extends KeyedTable {
    private static final RowLayout LAYOUT = createKeyedLayout();

    /** The session's next report is of this date, which the journal lacks. Its entries are ignored until a SessionResumeEntry. */
    public static final Column PAUSE_DAY = LAYOUT.addBits("pause_day", Integer.SIZE);

    /** The wall-clock time at which an operator has confirmed that no order of the session works. */
    public static final Column CANCEL_TIME_NS = LAYOUT.addLong("cancel_time_ns");

    /** The wall-clock time of the latest execution that only the statement can book. */
    public static final Column UNBOOKED_TIME_NS = LAYOUT.addLong("unbooked_time_ns");

    /** The venue's statement as of a time after both of those is booked. */
    public static final Column IS_RECONCILED = LAYOUT.addFlag("is_reconciled");

    RestoredSessionTable() {
        super(LAYOUT, 0);
    }

    public long getValue(int sessionId, Column column) {
        return size() == 0 ? 0 : get(findRow(sessionId, 0), column);
    }

    public void setValue(int sessionId, Column column, long value) {
        set(findOrInsertRow(sessionId, 0), column, value);
    }

    public boolean isPaused(int sessionId) {
        return getValue(sessionId, PAUSE_DAY) != 0;
    }
}
