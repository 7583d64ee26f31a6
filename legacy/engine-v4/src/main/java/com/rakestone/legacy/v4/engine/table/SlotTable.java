package com.rakestone.legacy.v4.engine.table;

import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** A table whose rows are allocated and freed. Row numbers are the same on every replica. */
public class SlotTable extends RowTable {
    /** The null reference. This row is never allocated, and reads as zeros. */
    public static final int NO_ROW = 0;

    private static final RowLayout HEADER = new RowLayout();
    protected static final Column IS_ALLOCATED = HEADER.addFlag("is_allocated");

    private RowAllocator allocator;
    private int size;

    /** {@code layout} must come from {@link #createSlotLayout}. */
    public SlotTable(RowLayout layout, int initialCapacity) {
        super(layout, initialCapacity + 1);
        ensureRow(NO_ROW);
        allocator = createAllocator();
    }

    public static RowLayout createSlotLayout() {
        return HEADER.copy();
    }

    public final int size() {
        return size;
    }

    public final boolean isAllocated(int row) {
        return row < getRowLimit() && isSet(row, IS_ALLOCATED);
    }

    /** Visits the allocated rows in ascending order. {@code action} may free the row that it is given. */
    public final void forEachRow(IntConsumer action) {
        for (int row = NO_ROW + 1; row < getRowLimit(); row++) {
            if (isSet(row, IS_ALLOCATED)) {
                action.accept(row);
            }
        }
    }

    /** Returns the allocated rows in ascending order. */
    public final IntStream streamRows() {
        return IntStream.range(NO_ROW + 1, getRowLimit()).filter(row -> isSet(row, IS_ALLOCATED));
    }

    protected final int allocateRow() {
        int row = reserveRow();
        setFlag(row, IS_ALLOCATED, true);
        return row;
    }

    /** The caller sets {@link #IS_ALLOCATED} together with its other columns. */
    final int reserveRow() {
        int row = allocator.findFreeRow();
        ensureRow(row);
        allocator.markUsed(row);
        size++;
        return row;
    }

    protected final void freeRow(int row) {
        clearRow(row);
        releaseRow(row);
    }

    /** The caller clears the row. */
    final void releaseRow(int row) {
        allocator.markFree(row);
        size--;
    }

    @Override
    protected void rebuildIndexes() {
        allocator = createAllocator();
        size = 0;
        forEachRow(row -> {
            allocator.markUsed(row);
            size++;
        });
    }

    private RowAllocator createAllocator() {
        RowAllocator empty = new RowAllocator(getCapacity());
        empty.markUsed(NO_ROW);
        return empty;
    }
}
