package com.rakestone.engine.state;

import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.KeyedTable;
import com.rakestone.engine.table.RowLayout;

/** The number of fills that an unconfirmed restore has booked, keyed by (venue ID, their order's trading day). */
public final class RecoveredCountTable extends KeyedTable {
    private static final RowLayout LAYOUT = createKeyedLayout();
    private static final Column FILL_COUNT = LAYOUT.addLong("fill_count");

    RecoveredCountTable() {
        super(LAYOUT, 0);
    }

    public void countFill(int venueId, int tradingDay) {
        add(findOrInsertRow(venueId, tradingDay), FILL_COUNT, 1);
    }

    public long getFillCount(int venueId, int tradingDay) {
        return get(findRow(venueId, tradingDay), FILL_COUNT);
    }
}
