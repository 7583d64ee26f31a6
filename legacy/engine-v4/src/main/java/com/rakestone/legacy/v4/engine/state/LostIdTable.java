package com.rakestone.legacy.v4.engine.state;

import com.rakestone.legacy.v4.engine.table.Column;
import com.rakestone.legacy.v4.engine.table.KeyedTable;
import com.rakestone.legacy.v4.engine.table.RowLayout;
import java.util.stream.IntStream;

/** The highest client order ID that a venue has reported in a restore, keyed by (strategy ID, trading day). */
public final class LostIdTable extends KeyedTable {
    private static final RowLayout LAYOUT = createKeyedLayout();
    private static final Column HIGHEST_ID = LAYOUT.addLong("highest_id");

    LostIdTable() {
        super(LAYOUT, 0);
    }

    public void recordId(int tradingDay, int strategyId, long clientOrderId) {
        int row = findOrInsertRow(strategyId, tradingDay);
        set(row, HIGHEST_ID, Math.max(clientOrderId, get(row, HIGHEST_ID)));
    }

    public boolean hasIds(int tradingDay) {
        return streamDayRows(tradingDay).findAny().isPresent();
    }

    /** Follows the opening of {@code tradingDay}. */
    public void fenceIds(int tradingDay, StrategyTable strategies) {
        streamDayRows(tradingDay).forEach(row -> strategies.fenceLostId(getInt(row, OWNER), get(row, HIGHEST_ID)));
    }

    public void deleteDays(IdSetTable days) {
        IntStream.of(streamRows()
                        .filter(row -> days.containsId(getInt(row, KEY)))
                        .toArray())
                .forEach(this::deleteRow);
    }

    private IntStream streamDayRows(int tradingDay) {
        return streamRows().filter(row -> getInt(row, KEY) == tradingDay);
    }
}
