package com.rakestone.legacy.v4.engine.table;

import java.util.Arrays;

/**
 * A table with few rows in use, which nearly every entry writes. Its digest is computed on demand and a snapshot copies
 * it at its start, so that a write is a plain store. A row that has been written once may be written through
 * {@link Column} alone. See journal/engine-instruction-count.md.
 */
public class SmallTable extends RowTable {
    /** Row numbers may be sparse IDs, so the digest and a snapshot visit only these rows. */
    private boolean[] isWrittenByRow;

    public SmallTable(RowLayout layout, int initialCapacity) {
        super(layout, initialCapacity);
        isWrittenByRow = new boolean[initialCapacity];
    }

    @Override
    protected final long beginWrite(int row) {
        isWrittenByRow[row] = true;
        return super.beginWrite(row);
    }

    @Override
    public final void set(int row, Column column, long value) {
        isWrittenByRow[row] = true;
        column.set(getWords(), getOffset(row), value);
    }

    @Override
    public final long add(int row, Column column, long increment) {
        long[] words = getWords();
        long offset = getOffset(row);
        long sum = column.get(words, offset) + increment;
        column.set(words, offset, sum);
        isWrittenByRow[row] = true;
        return sum;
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
