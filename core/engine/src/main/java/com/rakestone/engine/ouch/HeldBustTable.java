package com.rakestone.engine.ouch;

import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.KeyedTable;
import com.rakestone.engine.table.RowLayout;
import com.rakestone.engine.table.ScalarTable;

/** The broken trades that wait for a search of the event history, keyed by consecutive numbers. */
final class HeldBustTable extends KeyedTable {
    static final int MAX_ROW_COUNT = 4096;

    /** Above the number of every FIX lookup, so that one entry type answers both. */
    static final long FIRST_NUMBER = 1L << 62;

    private static final RowLayout LAYOUT = createKeyedLayout();
    private static final RowLayout STATUS_LAYOUT = new RowLayout();
    private static final Column REMOVED_COUNT = STATUS_LAYOUT.addLong("removed_count");

    static final Column SESSION_ID = LAYOUT.addBits("session_id", Short.SIZE);
    static final Column STRATEGY_ID = LAYOUT.addBits("strategy_id", Short.SIZE);
    static final Column TRADING_DAY = LAYOUT.addBits("trading_day", Integer.SIZE);
    static final Column REASON = LAYOUT.addBits("reason", Byte.SIZE);
    static final Column CLIENT_ORDER_ID = LAYOUT.addLong("client_order_id");
    static final Column MATCH_NUMBER = LAYOUT.addLong("match_number");
    static final Column VENUE_TIME_NS = LAYOUT.addLong("venue_time_ns");
    static final Column SEQUENCE = LAYOUT.addLong("sequence");

    /** The lookup is the second one, on another day. */
    static final Column IS_SECOND_LOOKUP = LAYOUT.addFlag("is_second_lookup");

    final ScalarTable status = new ScalarTable(STATUS_LAYOUT);

    HeldBustTable() {
        super(LAYOUT, 0);
        limitGrowth(MAX_ROW_COUNT);
    }

    long getFirstNumber() {
        return FIRST_NUMBER + status.get(REMOVED_COUNT);
    }

    int findBust(long number) {
        return findRow(0, number);
    }

    int appendBust() {
        return insertRow(0, getFirstNumber() + size());
    }

    void removeFirstBust() {
        deleteRow(findBust(getFirstNumber()));
        status.add(REMOVED_COUNT, 1);
    }
}
