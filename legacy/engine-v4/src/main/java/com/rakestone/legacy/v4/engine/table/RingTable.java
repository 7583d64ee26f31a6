package com.rakestone.legacy.v4.engine.table;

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
        long sequence = get(HEADER_ROW, APPENDED_COUNT);
        set(HEADER_ROW, APPENDED_COUNT, sequence + 1);
        int row = toRow(sequence);
        ensureRow(row);
        clearRow(row);
        return row;
    }

    /** Returns the row that the next {@link #appendRow} replaces, if the table is full. */
    public final OptionalInt findReplacedRow() {
        long count = get(HEADER_ROW, APPENDED_COUNT);
        return count < capacity ? OptionalInt.empty() : OptionalInt.of(toRow(count));
    }

    /** Returns the retained rows, oldest first. */
    public final IntStream streamRows() {
        long count = get(HEADER_ROW, APPENDED_COUNT);
        return LongStream.range(Math.max(0, count - capacity), count).mapToInt(this::toRow);
    }

    private int toRow(long sequence) {
        return (int) (sequence % capacity) + 1;
    }
}
