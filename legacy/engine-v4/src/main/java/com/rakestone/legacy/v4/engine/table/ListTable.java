package com.rakestone.legacy.v4.engine.table;

/**
 * Rows 1 to {@link #size}, in the order appended. Truncation takes constant time, because it leaves stale rows behind.
 * Those are erased later, so that they do not stay in every snapshot.
 */
public class ListTable extends RowTable {
    /** A subclass may use its words after the first. */
    protected static final int HEADER_ROW = 0;

    private static final RowLayout HEADER = new RowLayout();
    private static final Column SIZE = HEADER.addRowNumber("size");
    private static final Column LAST_WRITTEN_ROW = HEADER.addRowNumber("last_written_row");

    public ListTable(RowLayout layout, int initialCapacity) {
        super(new TableLayout(layout, HEADER), initialCapacity + 1);
        ensureRow(HEADER_ROW);
    }

    public final int size() {
        return getInt(HEADER_ROW, SIZE);
    }

    /** Returns an empty row. */
    public final int appendRow() {
        int row = (int) add(HEADER_ROW, SIZE, 1);
        if (row > getInt(HEADER_ROW, LAST_WRITTEN_ROW)) {
            set(HEADER_ROW, LAST_WRITTEN_ROW, row);
        }
        ensureRow(row);
        clearRow(row);
        return row;
    }

    public void truncateRows() {
        set(HEADER_ROW, SIZE, 0);
    }

    public final boolean hasStaleRows() {
        return getInt(HEADER_ROW, LAST_WRITTEN_ROW) > size();
    }

    public final void eraseStaleRows(int maxRowCount) {
        for (int count = 0; count < maxRowCount && hasStaleRows(); count++) {
            clearRow(getInt(HEADER_ROW, LAST_WRITTEN_ROW));
            add(HEADER_ROW, LAST_WRITTEN_ROW, -1);
        }
    }
}
