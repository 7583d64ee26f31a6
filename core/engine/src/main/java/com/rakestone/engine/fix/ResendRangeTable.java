package com.rakestone.engine.fix;

import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.KeyedTable;
import com.rakestone.engine.table.RowLayout;

/** The bounds of a session's resends, keyed by session ID. A session without a row has none. */
final class ResendRangeTable extends KeyedTable {
    private static final RowLayout LAYOUT = createKeyedLayout();

    /** The slot after the EndSeqNo of the venue's latest ResendRequest; 0 if that request has no end. */
    static final Column LIMIT_SLOT = LAYOUT.addLong("limit_slot");

    /** The venue has refused to resend its numbers from the first to before the end; 0 if it has refused none. */
    static final Column REFUSED_FIRST_NUMBER = LAYOUT.addLong("refused_first_number");

    static final Column REFUSED_END_NUMBER = LAYOUT.addLong("refused_end_number");

    ResendRangeTable() {
        super(LAYOUT, 0);
    }

    long getValue(int sessionId, Column column) {
        return get(findRow(sessionId, 0), column);
    }

    void setValue(int sessionId, Column column, long value) {
        if (value != getValue(sessionId, column)) {
            set(findOrInsertRow(sessionId, 0), column, value);
        }
    }
}
