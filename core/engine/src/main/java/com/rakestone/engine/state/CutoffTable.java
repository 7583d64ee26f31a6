package com.rakestone.engine.state;

import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.KeyedTable;
import com.rakestone.engine.table.RowLayout;

/** The cutoffs that loads have stated: one for all positions, and those of later partial loads by (account ID, symbol ID). */
public final class CutoffTable extends KeyedTable {
    /** Excludes the row for all positions. */
    public static final int MAX_ROW_COUNT = 16_384;

    private static final int ALL_SYMBOLS = -1;
    private static final RowLayout LAYOUT = createKeyedLayout();

    /** The position includes the executions up to this day whose venue's time is at most {@link #TIME_NS}. */
    public static final Column LAST_INCLUDED_DAY = LAYOUT.addBits("last_included_day", Integer.SIZE);

    public static final Column TIME_NS = LAYOUT.addLong("time_ns");

    CutoffTable() {
        super(LAYOUT, 0);
    }

    /** Returns {@code NO_ROW} if no load of the position has stated a cutoff. */
    public int findCutoff(int accountId, int symbolId) {
        int row = findRow(accountId, symbolId);
        return row != NO_ROW ? row : findRow(0, ALL_SYMBOLS);
    }

    public int countPartialCutoffs() {
        return size() - (findRow(0, ALL_SYMBOLS) == NO_ROW ? 0 : 1);
    }

    public void putCutoff(int accountId, int symbolId, int lastIncludedDay, long timeNs) {
        int row = findOrInsertRow(accountId, symbolId);
        set(row, LAST_INCLUDED_DAY, lastIncludedDay);
        set(row, TIME_NS, timeNs);
    }

    public void replaceAllCutoffs(int lastIncludedDay, long timeNs) {
        deleteAllRows();
        putCutoff(0, ALL_SYMBOLS, lastIncludedDay, timeNs);
    }

    /** A corrected day continues a closing load of the mistyped one, and follows every other load. */
    public void renameDay(int mistypedDay, int correctedDay) {
        forEachRow(row -> {
            int day = getInt(row, LAST_INCLUDED_DAY);
            set(row, LAST_INCLUDED_DAY, day == mistypedDay ? correctedDay : Math.min(day, correctedDay - 1));
        });
    }
}
