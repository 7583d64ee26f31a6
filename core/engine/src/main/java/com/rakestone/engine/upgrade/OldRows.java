package com.rakestone.engine.upgrade;

import com.rakestone.engine.table.RowTable;
import com.rakestone.legacy.v4.engine.table.TableRows;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** A table of version 4 that a step converts row by row. */
final class OldRows {
    private final Map<String, IntToLongFunction> columnsByName = new HashMap<>();
    private final TableRows table;

    OldRows(TableRows table) {
        this.table = table;
    }

    static void set(RowTable target, int targetRow, String columnName, long value) {
        target.set(targetRow, Objects.requireNonNull(target.findColumn(targetRow, columnName), columnName), value);
    }

    /** Returns 0 for a row that was never written. */
    long get(int row, String columnName) {
        return row < table.getRowLimit()
                ? columnsByName.computeIfAbsent(columnName, table::getColumn).applyAsLong(row)
                : 0;
    }

    /** Returns the rows in ascending order. */
    IntStream streamAllocatedRows() {
        return IntStream.range(0, table.getRowLimit()).filter(row -> get(row, "is_allocated") != 0);
    }

    void copyColumns(int row, RowTable target, int targetRow, String... columnNames) {
        for (String name : columnNames) {
            set(target, targetRow, name, get(row, name));
        }
    }

    void copyRow(int row, RowTable target, int targetRow) {
        copyColumns(row, target, targetRow, table.listColumnNames().toArray(String[]::new));
    }
}
