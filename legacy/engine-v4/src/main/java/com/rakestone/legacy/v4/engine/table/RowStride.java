package com.rakestone.legacy.v4.engine.table;

/** The distance between the rows of a table. It is a record so that the JIT compiler folds a constant one. */
public record RowStride(long byteCount) {
    /** As {@link RowTable#getOffset}, for a row that is known to exist. */
    public long getOffset(int row) {
        return row * byteCount + RowTable.FIRST_ROW_OFFSET;
    }
}
