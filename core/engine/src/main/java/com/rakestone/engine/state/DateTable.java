package com.rakestone.engine.state;

import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.KeyedTable;
import com.rakestone.engine.table.RowLayout;

/** What a trading day's date alone does not tell, because dates can repeat and decrease. It has at most one row per date. */
public final class DateTable extends KeyedTable {
    private static final RowLayout LAYOUT = createKeyedLayout();

    /** The highest event sequence of any strategy in the date's earlier openings. */
    public static final Column FORMER_LAST_SEQUENCE = LAYOUT.addLong("former_last_sequence");

    /** The number of those openings. */
    public static final Column FORMER_OPENING_COUNT = LAYOUT.addLong("former_opening_count");

    /** In a mistyped date: the trading day that continues its filled notional. */
    private static final Column CORRECTED_DAY = LAYOUT.addBits("corrected_day", Integer.SIZE);

    /** The journal generation in whose unconfirmed restore an operator has opened the date. */
    public static final Column LOST_GENERATION = LAYOUT.addLong("lost_generation");

    private final GroupTable group;

    DateTable(GroupTable group) {
        super(LAYOUT, 0);
        this.group = group;
    }

    /** Returns 0 for a date without a row. */
    public long getValue(int tradingDay, Column column) {
        return get(findRow(0, tradingDay), column);
    }

    public void raiseValue(int tradingDay, Column column, long value) {
        if (value > getValue(tradingDay, column)) {
            set(findOrInsertRow(0, tradingDay), column, value);
        }
    }

    /** Precedes the opening of {@code correctedDay}, which continues the current day. */
    public void recordCorrection(int correctedDay) {
        int mistypedDay = group.getTradingDay();
        streamRows()
                .filter(row -> getInt(row, CORRECTED_DAY) == mistypedDay)
                .forEach(row -> set(row, CORRECTED_DAY, correctedDay));
        set(findOrInsertRow(0, mistypedDay), CORRECTED_DAY, correctedDay);
    }

    /** Returns whether {@code tradingDay} is the current day, or a mistyped date that the current day continues. */
    public boolean isPartOfCurrentDay(int tradingDay) {
        return tradingDay == group.getTradingDay() || getValue(tradingDay, CORRECTED_DAY) == group.getTradingDay();
    }

    public boolean continuesMistypedDay() {
        return streamRows().anyMatch(row -> getInt(row, CORRECTED_DAY) == group.getTradingDay());
    }

    /** Returns whether only the unconfirmed restore has opened {@code tradingDay}, and so has all of its IDs and fills. */
    public boolean isLostDay(int tradingDay) {
        return group.isSet(GroupTable.IS_RESTORE_UNCONFIRMED)
                && getValue(tradingDay, LOST_GENERATION) == group.get(GroupTable.JOURNAL_GENERATION);
    }
}
