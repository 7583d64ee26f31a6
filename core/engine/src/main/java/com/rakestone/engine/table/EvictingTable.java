package com.rakestone.engine.table;

/** A keyed table whose oldest row makes room for a new one once it is full. */
public class EvictingTable extends KeyedTable {
    private final int maxRowCount;
    private final ScalarTable cursorTable;
    private final Column lastEvictedRow;

    /** {@code lastEvictedRow} is a column of {@code cursorTable} that only this table writes. */
    public EvictingTable(RowLayout layout, int maxRowCount, ScalarTable cursorTable, Column lastEvictedRow) {
        super(layout, 0);
        this.maxRowCount = maxRowCount;
        this.cursorTable = cursorTable;
        this.lastEvictedRow = lastEvictedRow;
        limitGrowth(maxRowCount);
    }

    public final boolean hasEvictedRows() {
        return cursorTable.isSet(lastEvictedRow);
    }

    /** Returns the row that the next new key would evict, or {@code NO_ROW}. */
    protected final int findEvictedRow() {
        return size() == maxRowCount ? getNextRow(cursorTable.getInt(lastEvictedRow)) : NO_ROW;
    }

    /** Returns an empty row, which replaces the one with this key, or else the oldest of a full table. */
    protected final int putRow(int owner, long key) {
        int row = findRow(owner, key);
        if (row == NO_ROW && size() == maxRowCount) {
            // Rows are allocated lowest first and freed only here, so they age in row order.
            row = findEvictedRow();
            cursorTable.set(lastEvictedRow, row);
        }
        if (row != NO_ROW) {
            deleteRow(row);
        }
        return insertRow(owner, key);
    }

    private int getNextRow(int row) {
        return row == maxRowCount ? 1 : row + 1;
    }
}
