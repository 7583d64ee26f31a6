package com.rakestone.engine.table;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Copies the rows of one table of a snapshot into this build's table, column by column and by name. A column that the
 * snapshot lacks stays zero. A value that this build has no column for, or too narrow a one, is refused unless it is zero.
 */
final class StoredTable {
    private record Mapping(
            String name,
            Column source,
            @Nullable RowTable table,
            @Nullable Column target) {}

    private final String name;
    private final List<RowTable> tables;
    private final Mapping[] firstRowMappings;
    private final Mapping[] mappings;
    private final long[] words;
    private final int rowLimit;

    /** Each column goes to the first of {@code tables} that has its name. */
    StoredTable(String name, TableLayout layout, int rowLimit, List<RowTable> tables) {
        this.name = name;
        this.tables = tables;
        this.rowLimit = rowLimit;
        firstRowMappings = mapColumns(layout, 0);
        mappings = mapColumns(layout, 1);
        words = new long[Math.max(layout.rows().getWordCount(), layout.header().getWordCount())];
        tables.forEach(table -> table.ensureRow(rowLimit - 1));
    }

    void readRow(SnapshotReader reader) throws IOException {
        int row = reader.readIndex("row number", rowLimit);
        for (int word = 0; word < words.length; word++) {
            words[word] = reader.readNumber();
        }
        for (Mapping mapping : row == 0 ? firstRowMappings : mappings) {
            Column source = mapping.source();
            RowTable table = mapping.table();
            Column target = mapping.target();
            long value = source.extractValue(words[source.word()]);
            if (value == 0) {
                continue;
            }
            if (table == null || target == null || (value & target.mask()) != value) {
                throw reader.createError(
                        "this build cannot store the value " + value + " of column " + name + "." + mapping.name()
                                + " in row " + row + "; start the build that wrote the snapshot, or a later one");
            }
            table.set(row, target, value);
            words[source.word()] -= source.toBits(value);
        }
        for (long remainingBits : words) {
            if (remainingBits != 0) {
                throw reader.createError("row " + row + " of table " + name + " has bits outside its columns");
            }
        }
    }

    private Mapping[] mapColumns(TableLayout layout, int row) {
        List<Map<String, Column>> targetColumns = tables.stream()
                .map(table -> table.getLayout().getColumnsByName(row))
                .toList();
        return layout.getColumnsByName(row).entrySet().stream()
                .map(entry -> mapColumn(entry.getKey(), entry.getValue(), targetColumns))
                .toArray(Mapping[]::new);
    }

    private Mapping mapColumn(String columnName, Column source, List<Map<String, Column>> targetColumns) {
        for (int index = 0; index < tables.size(); index++) {
            Column target = targetColumns.get(index).get(columnName);
            if (target != null) {
                return new Mapping(columnName, source, tables.get(index), target);
            }
        }
        return new Mapping(columnName, source, null, null);
    }
}
