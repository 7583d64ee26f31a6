package com.rakestone.engine.table;

/** Row numbers whose rows are loaded in one loop, so that their cache misses overlap. See {@link LookupBatch}. */
public final class RowBatch {
    private final int[] rows;
    private int size;

    public RowBatch(int capacity) {
        rows = new int[capacity];
    }

    public int size() {
        return size;
    }

    public void clear() {
        size = 0;
    }

    public int getRow(int index) {
        return rows[index];
    }

    public void addRow(int row) {
        rows[size++] = row;
    }

    /** Adds {@code row} unless it is {@link SlotTable#NO_ROW}, without a branch on a pending load. */
    public void addRowIfPresent(int row) {
        rows[size] = row;
        size += -row >>> (Integer.SIZE - 1);
    }

    /** Returns a sum of the loads, which the caller must store to keep them. */
    public long loadRows(RowTable table) {
        long sum = 0;
        for (int index = 0; index < size; index++) {
            sum += table.touchRow(rows[index]);
        }
        return sum;
    }
}
