package com.rakestone.engine.state;

import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.KeyedTable;
import com.rakestone.engine.table.RowLayout;
import com.rakestone.protocol.sbe.Side;
import java.util.stream.IntStream;

/**
 * The reservations of detached sessions, summed by (session ID, position and side). They are part of the working totals
 * of their accounts and positions. Orders cannot be kept instead, because their IDs are used again on the next day.
 */
public final class CarriedExposureTable extends KeyedTable {
    /** The owner of what version 4 has reserved until 'clear-breaks'. */
    public static final int UNRECONCILED = 0;

    /** Plus a venue ID: the owner of the ended orders whose fills only that venue's statement can show. */
    public static final int UNSETTLED = 1 << Short.SIZE;

    /** Plus a session ID: the owner of what busts may have restored to open orders. The key includes the order's row. */
    public static final int RESTORABLE = 2 << Short.SIZE;

    private static final RowLayout LAYOUT = createKeyedLayout();

    public static final Column QUANTITY = LAYOUT.addLong("quantity");
    public static final Column NOTIONAL = LAYOUT.addLong("notional");

    /** The factor to which a revaluation has raised NOTIONAL; 0 if none has since an order was added. */
    public static final Column FACTOR = LAYOUT.addLong("factor");

    /** The highest {@link OwnBooks#computePriority} of the row's orders; 0 if none can rest. */
    public static final Column PRIORITY = LAYOUT.addLong("priority");

    /** One of the row's orders has ended with fills that may be unknown. */
    public static final Column HAS_UNKNOWN_FILLS = LAYOUT.addFlag("has_unknown_fills");

    /** The row's buys then follow each rise of the band, as sells do. */
    public static final Column HAS_UNPROTECTED_ORDER = LAYOUT.addFlag("has_unprotected_order");
    /** Of an {@link #UNSETTLED} row, the wall-clock time of its last order's end. Of a {@link #RESTORABLE} one, the journal time of its next status request. */
    public static final Column TIME_NS = LAYOUT.addLong("time_ns");

    /** The status requests for a {@link #RESTORABLE} row since its latest bust. */
    public static final Column REQUEST_COUNT = LAYOUT.addBits("request_count", 4);

    /** A statement has reported one of the busts of a {@link #RESTORABLE} row. */
    public static final Column HAS_IMPORTED_BUST = LAYOUT.addFlag("has_imported_bust");

    CarriedExposureTable() {
        super(LAYOUT, 0);
    }

    public static long toKey(int position, Side side) {
        return 2L * position + (side == Side.BUY ? 0 : 1);
    }

    public IntStream streamSessionRows(int sessionId) {
        return streamRows().filter(row -> getInt(row, OWNER) == sessionId);
    }

    /** A {@code priority} of 0 changes nothing. */
    public void raisePriority(int row, long priority) {
        if (priority != 0 && (!isSet(row, PRIORITY) || priority > get(row, PRIORITY))) {
            set(row, PRIORITY, priority);
        }
    }

    public int getPosition(int row) {
        return (int) get(row, KEY) / 2;
    }

    public IntStream streamUnsettledRows() {
        return streamRows().filter(row -> (getInt(row, OWNER) & UNSETTLED) != 0);
    }

    public boolean isOfSession(int row) {
        return getInt(row, OWNER) != UNRECONCILED && getInt(row, OWNER) < UNSETTLED;
    }

    public boolean isSell(int row) {
        return get(row, KEY) % 2 == 1;
    }
}
