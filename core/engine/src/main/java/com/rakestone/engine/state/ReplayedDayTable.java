package com.rakestone.engine.state;

import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.KeyedTable;
import com.rakestone.engine.table.RowLayout;
import java.util.OptionalInt;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** The trading days of which each session has replayed an order in an unconfirmed restore, keyed by (session ID, day). */
public final class ReplayedDayTable extends KeyedTable {
    private static final RowLayout LAYOUT = createKeyedLayout();

    /** The session's next order was of another day, or the operator has chosen one. */
    private static final Column HAS_SUCCESSOR = LAYOUT.addFlag("has_successor");

    /** The latest TransactTime with which a FIX venue has answered an order of the day, or 0. */
    private static final Column LAST_ORDER_TIME_NS = LAYOUT.addLong("last_order_time_ns");

    ReplayedDayTable() {
        super(LAYOUT, 0);
    }

    public boolean containsDay(int sessionId, int tradingDay) {
        return findRow(sessionId, tradingDay) != NO_ROW;
    }

    public IntStream streamDays(int sessionId) {
        return streamRows().filter(row -> getInt(row, OWNER) == sessionId).map(row -> getInt(row, KEY));
    }

    public boolean containsOnlyDay(int tradingDay) {
        return size() > 0 && streamRows().allMatch(row -> getInt(row, KEY) == tradingDay);
    }

    public boolean hasOrderAfter(int tradingDay, long venueTimeNs) {
        return streamRows()
                .anyMatch(row -> getInt(row, KEY) == tradingDay && get(row, LAST_ORDER_TIME_NS) > venueTimeNs);
    }

    public void recordOrder(int sessionId, int tradingDay, long venueTimeNs) {
        int row = findRow(sessionId, tradingDay);
        if (row == NO_ROW || isSet(row, HAS_SUCCESSOR)) {
            streamRows()
                    .filter(other -> getInt(other, OWNER) == sessionId)
                    .forEach(other -> setFlag(other, HAS_SUCCESSOR, true));
            row = findOrInsertRow(sessionId, tradingDay);
            setFlag(row, HAS_SUCCESSOR, false);
        }
        set(row, LAST_ORDER_TIME_NS, Math.max(venueTimeNs, get(row, LAST_ORDER_TIME_NS)));
    }

    public void endEveryDay() {
        streamRows().forEach(row -> setFlag(row, HAS_SUCCESSOR, true));
    }

    /** Returns a day among {@code candidates} that no session shows to have been followed by another. */
    OptionalInt findDayWithoutSuccessor(IntPredicate candidates) {
        return streamRows()
                .map(row -> getInt(row, KEY))
                .filter(candidates)
                .filter(day -> streamRows().noneMatch(row -> getInt(row, KEY) == day && isSet(row, HAS_SUCCESSOR)))
                .findFirst();
    }
}
