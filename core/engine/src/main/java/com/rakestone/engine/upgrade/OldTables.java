package com.rakestone.engine.upgrade;

import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.RowTable;
import com.rakestone.legacy.v4.engine.table.TableRows;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tables of version 4, by name. Each column is either consumed by a {@link ConversionStep}, or copied by its name. */
final class OldTables {
    private record ColumnName(String table, String column) {
        @Override
        public String toString() {
            return table + "." + column;
        }
    }

    private final Map<String, TableRows> tablesByName;
    private final Set<ColumnName> consumedColumns = new HashSet<>();
    private final Set<String> tableNamesOfSteps = new HashSet<>();

    OldTables(Map<String, TableRows> tablesByName) {
        this.tablesByName = tablesByName;
    }

    /** Returns an exclusive bound on the table's rows in use. */
    int getRowLimit(String tableName) {
        tableNamesOfSteps.add(tableName);
        return getTable(tableName).getRowLimit();
    }

    /** Returns the column's value for a row number. {@link TableRows#listColumnNames} describes the names. */
    IntToLongFunction getColumn(String tableName, String columnName) {
        tableNamesOfSteps.add(tableName);
        return getTable(tableName).getColumn(columnName);
    }

    /** As {@link #getColumn}, but the caller takes over the column's values, so that they are not copied. */
    IntToLongFunction consumeColumn(String tableName, String columnName) {
        consumedColumns.add(new ColumnName(tableName, columnName));
        return getColumn(tableName, columnName);
    }

    /** Discards a column's values, and lets {@link #copyColumns} free its table. */
    void dropColumn(String tableName, String columnName) {
        consumedColumns.add(new ColumnName(tableName, columnName));
    }

    /** As {@link #consumeColumn}, for every column. */
    OldRows consumeTable(String tableName) {
        getTable(tableName).listColumnNames().forEach(name -> consumedColumns.add(new ColumnName(tableName, name)));
        return new OldRows(getTable(tableName));
    }

    /**
     * Copies each column that no step consumes into the same row of the live column with its name. It frees each table
     * that no step has asked for, so that the heap never holds both states whole.
     *
     * @throws IllegalStateException for a value other than 0 whose live column is missing or too narrow
     */
    void copyColumns(Map<String, RowTable> liveTables) {
        for (String tableName : List.copyOf(tablesByName.keySet())) {
            streamRemainingColumns(tableName).forEach(name -> copyColumn(name, liveTables.get(tableName)));
            if (!tableNamesOfSteps.contains(tableName)) {
                tablesByName.remove(tableName);
            }
        }
    }

    /** Returns the columns for some value of which {@link #copyColumns} would throw. */
    List<String> listUnconvertibleColumns(Map<String, RowTable> liveTables) {
        return tablesByName.keySet().stream()
                .flatMap(this::streamRemainingColumns)
                .filter(name -> {
                    RowTable table = liveTables.get(name.table());
                    Column target = findColumn(table, name.column().startsWith("header.") ? 0 : 1, name);
                    return target == null || (getTable(name.table()).getMask(name.column()) & ~target.mask()) != 0;
                })
                .map(ColumnName::toString)
                .toList();
    }

    private void copyColumn(ColumnName name, @Nullable RowTable table) {
        Column firstRowTarget = findColumn(table, 0, name);
        Column otherRowTarget = findColumn(table, 1, name);
        IntToLongFunction source = getTable(name.table()).getColumn(name.column());
        int rowLimit = getTable(name.table()).getRowLimit();
        if (table != null && (firstRowTarget != null || otherRowTarget != null)) {
            table.ensureRow(rowLimit - 1);
        }
        for (int row = 0; row < rowLimit; row++) {
            long value = source.applyAsLong(row);
            if (value == 0) {
                continue;
            }
            Column target = row == 0 ? firstRowTarget : otherRowTarget;
            if (table == null || target == null || (value & target.mask()) != value) {
                throw new IllegalStateException("no conversion step consumes the value " + value + " of column " + name
                        + " in row " + row + ", and the live tables cannot store it");
            }
            table.set(row, target, value);
        }
    }

    private Stream<ColumnName> streamRemainingColumns(String tableName) {
        return getTable(tableName).listColumnNames().stream()
                .map(columnName -> new ColumnName(tableName, columnName))
                .filter(name -> !consumedColumns.contains(name));
    }

    private TableRows getTable(String tableName) {
        TableRows table = tablesByName.get(tableName);
        if (table == null) {
            throw new IllegalArgumentException("no table " + tableName + " among " + tablesByName.keySet());
        }
        return table;
    }

    private static @Nullable Column findColumn(@Nullable RowTable table, int row, ColumnName name) {
        return table == null ? null : table.findColumn(row, name.column());
    }
}
