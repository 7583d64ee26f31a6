package com.rakestone.engine.table;

import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * A table with few rows in use, which nearly every entry writes. Its digest is computed on demand and a snapshot copies
 * it at its start, so that a write is a plain store. A row that has been written once may be written through
 * {@link Column} alone. See journal/engine-instruction-count.md.
 */
public class SmallTable extends RowTable {
    /** Row numbers may be sparse IDs, so the digest and a snapshot visit only these rows. */
    private boolean[] isWrittenByRow;

    private @Nullable BitSet changedRows;

    public SmallTable(RowLayout layout, int initialCapacity) {
        super(layout, initialCapacity);
        isWrittenByRow = new boolean[initialCapacity];
    }

    @Override
    protected final long beginWrite(int row) {
        markWritten(row);
        return super.beginWrite(row);
    }

    @Override
    public final void set(int row, Column column, long value) {
        markWritten(row);
        column.set(getWords(), getOffset(row), value);
    }

    @Override
    public final long add(int row, Column column, long increment) {
        long[] words = getWords();
        long offset = getOffset(row);
        long sum = column.get(words, offset) + increment;
        column.set(words, offset, sum);
        markWritten(row);
        return sum;
    }

    /** Makes each later write set its row's bit in {@code rows}. That set is no part of the state. */
    public final void trackChanges(BitSet rows) {
        changedRows = rows;
    }

    /** Follows a write through {@link Column} that the reader of {@link #trackChanges} must see. */
    public final void markChanged(int row) {
        if (changedRows != null) {
            changedRows.set(row);
        }
    }

    private void markWritten(int row) {
        isWrittenByRow[row] = true;
        markChanged(row);
    }

    @Override
    public final long getDigest() {
        long digest = 0;
        for (int row = 0; row < getRowLimit(); row++) {
            if (isWrittenByRow[row]) {
                digest += computeRowDigest(row);
            }
        }
        return digest;
    }

    @Override
    protected final void rebuildIndexes() {
        isWrittenByRow = Arrays.copyOf(isWrittenByRow, getCapacity());
    }

    @Override
    final void attachSnapshot(SnapshotCursor cursor, int tableId) {
        super.attachSnapshot(cursor, tableId);
        for (int row = 0; row < getRowLimit(); row++) {
            if (isWrittenByRow[row]) {
                preserveRow(row);
            }
        }
        detachSnapshot();
    }
}
