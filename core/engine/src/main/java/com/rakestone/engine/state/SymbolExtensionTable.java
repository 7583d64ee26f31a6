package com.rakestone.engine.state;

import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.RowLayout;
import com.rakestone.engine.table.RowTable;

/** The columns that few symbols use, by symbol ID. The table grows only for a value other than 0. */
public final class SymbolExtensionTable extends RowTable {
    private static final RowLayout LAYOUT = new RowLayout();

    /** See {@link SymbolTerms#priceBandAmount}. */
    public static final Column BAND_AMOUNT = LAYOUT.addLong("band_amount");

    /** The trading day of the last change of the scale. The stored executions of earlier days are in another one. */
    public static final Column RESCALE_DAY = LAYOUT.addBits("rescale_day", Integer.SIZE);

    /** The code of the scale that the symbol had before {@link #RESCALE_DAY}. */
    public static final Column FORMER_SCALE = LAYOUT.addBits("former_scale", Byte.SIZE);

    SymbolExtensionTable() {
        super(LAYOUT, 1);
    }

    public long getValue(int symbolId, Column column) {
        return symbolId < getRowLimit() ? get(symbolId, column) : 0;
    }

    public void setValue(int symbolId, Column column, long value) {
        if (value != getValue(symbolId, column)) {
            ensureRow(symbolId);
            set(symbolId, column, value);
        }
    }
}
