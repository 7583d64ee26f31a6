package com.rakestone.legacy.v4.engine.table;

import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntToLongFunction;

/** The rows of a table, by column name. It is valid until the engine applies another entry. */
public final class TableRows {
    private final long[] words;
    private final long strideBytes;
    private final int rowLimit;
    private final Map<String, Column> firstRowColumns;
    private final Map<String, Column> columns;

    TableRows(RowTable table) {
        words = table.getWords();
        strideBytes = (long) table.getLayout().rows().getStride() * Long.BYTES;
        rowLimit = table.getRowLimit();
        firstRowColumns = table.getLayout().getColumnsByName(0);
        columns = table.getLayout().getColumnsByName(1);
    }

    /** Returns an exclusive bound on the rows in use. It differs between replicas, so use it only to end a scan. */
    public int getRowLimit() {
        return rowLimit;
    }

    /** A column of bytes is one column for each word, named NAME.INDEX. Those of a ring's header are named header.NAME. */
    public Set<String> listColumnNames() {
        Set<String> names = new LinkedHashSet<>(firstRowColumns.keySet());
        names.addAll(columns.keySet());
        return names;
    }

    /** Returns the bits that a value of the column can have. */
    public long getMask(String columnName) {
        return columns.getOrDefault(columnName, firstRowColumns.get(columnName)).mask();
    }

    /** Returns the column's value for a row number. It is 0 in a row that was never used or lacks the column. */
    public IntToLongFunction getColumn(String columnName) {
        Column firstRowColumn = firstRowColumns.get(columnName);
        Column otherRowColumn = columns.get(columnName);
        if (firstRowColumn == null && otherRowColumn == null) {
            throw new IllegalArgumentException("no column " + columnName + " among " + listColumnNames());
        }
        return row -> {
            Column column = row == 0 ? firstRowColumn : otherRowColumn;
            return column == null || row >= rowLimit
                    ? 0
                    : column.get(words, Objects.checkIndex(row, rowLimit) * strideBytes + RowTable.FIRST_ROW_OFFSET);
        };
    }
}
