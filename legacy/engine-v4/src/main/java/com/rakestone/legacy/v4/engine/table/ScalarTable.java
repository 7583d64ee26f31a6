package com.rakestone.legacy.v4.engine.table;

/** A table of one row. */
public class ScalarTable extends SmallTable {
    protected static final int ROW = 0;

    public ScalarTable(RowLayout layout) {
        super(layout, 1);
        ensureRow(ROW);
        clearRow(ROW);
    }

    public final long get(Column column) {
        return column.get(getWords(), FIRST_ROW_OFFSET);
    }

    public final int getInt(Column column) {
        return column.getInt(getWords(), FIRST_ROW_OFFSET);
    }

    public final boolean isSet(Column column) {
        return column.isSet(getWords(), FIRST_ROW_OFFSET);
    }

    public final void set(Column column, long value) {
        column.set(getWords(), FIRST_ROW_OFFSET, value);
    }

    public final void setFlag(Column column, boolean value) {
        setFlag(ROW, column, value);
    }

    /** Returns the new value. */
    public final long add(Column column, long increment) {
        long sum = get(column) + increment;
        set(column, sum);
        return sum;
    }
}
