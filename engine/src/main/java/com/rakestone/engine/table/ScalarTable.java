package com.rakestone.engine.table;

/** A table of one row. */
public class ScalarTable extends SmallTable {
    protected static final int ROW = 0;

    public ScalarTable(RowLayout layout) {
        super(layout, 1);
        ensureRow(ROW);
    }

    public final long get(Column column) {
        return get(ROW, column);
    }

    public final int getInt(Column column) {
        return getInt(ROW, column);
    }

    public final boolean isSet(Column column) {
        return isSet(ROW, column);
    }

    public final void set(Column column, long value) {
        set(ROW, column, value);
    }

    public final void setFlag(Column column, boolean value) {
        setFlag(ROW, column, value);
    }

    /** Returns the new value. */
    public final long add(Column column, long increment) {
        return add(ROW, column, increment);
    }
}
