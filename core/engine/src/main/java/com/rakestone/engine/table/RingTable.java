package com.rakestone.engine.table;

import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The newest {@code capacity} rows of an append-only sequence. Row 0 holds the number of rows ever appended. */
public class RingTable extends RowTable {
    private static final int HEADER_ROW = 0;
    private static final RowLayout HEADER = new RowLayout();
    private static final Column APPENDED_COUNT = HEADER.addLong("appended_count");

    private final int capacity;

    public RingTable(RowLayout layout, int capacity) {
        super(new TableLayout(layout, HEADER), 1);
        this.capacity = capacity;
        limitGrowth(capacity);
        ensureRow(HEADER_ROW);
    }

    /** Returns an empty row, which replaces the oldest one if the table is full. */
    public final int appendRow() {
        int row = claimRow();
        clearRow(row);
        return row;
    }

    /** As {@link #appendRow}, but the caller must overwrite every column. */
    protected final int claimRow() {
        int row = toRow(add(HEADER_ROW, APPENDED_COUNT, 1) - 1);
        ensureRow(row);
        return row;
    }

    final long getAppendedCount() {
        return get(HEADER_ROW, APPENDED_COUNT);
    }

    /** Returns the number of rows that have been replaced. */
    final long getFirstPosition() {
        return Math.max(0, getAppendedCount() - capacity);
    }

    final int getMaxRowCount() {
        return capacity;
    }

    /** Returns the row that the next {@link #appendRow} replaces, if the table is full. */
    public final OptionalInt findReplacedRow() {
        long count = get(HEADER_ROW, APPENDED_COUNT);
        return count < capacity ? OptionalInt.empty() : OptionalInt.of(toRow(count));
    }

    /** Returns the retained rows, oldest first. */
    public final IntStream streamRows() {
        return LongStream.range(getFirstPosition(), getAppendedCount()).mapToInt(this::toRow);
    }

    final int toRow(long position) {
        // A division takes as long as the rest of an append.
        return (int) (Integer.bitCount(capacity) == 1 ? position & (capacity - 1) : position % capacity) + 1;
    }
}
