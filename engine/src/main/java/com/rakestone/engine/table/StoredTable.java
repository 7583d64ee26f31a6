package com.rakestone.engine.table;

import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Copies the rows of one table of a snapshot into this build's table, column by column and by name. A column that the
 * snapshot lacks stays zero. A value that this build has no column for, or too narrow a one, is refused unless it is zero.
 */
final class StoredTable {
    private record Mapping(
            String name, Column source, @Nullable Column target) {}

    private final String name;
    private final @Nullable RowTable table;
    private final Mapping[] firstRowMappings;
    private final Mapping[] mappings;
    private final long[] words;
    private final int rowLimit;

    StoredTable(String name, TableLayout layout, int rowLimit, @Nullable RowTable table) {
        this.name = name;
        this.table = table;
        this.rowLimit = rowLimit;
        firstRowMappings = mapColumns(layout, 0);
        mappings = mapColumns(layout, 1);
        words = new long[Math.max(layout.rows().getWordCount(), layout.header().getWordCount())];
        if (table != null) {
            table.ensureRow(rowLimit - 1);
        }
    }

    void readRow(SnapshotReader reader) throws IOException {
        int row = reader.readIndex("row number", rowLimit);
        for (int word = 0; word < words.length; word++) {
            words[word] = reader.readNumber();
        }
        for (Mapping mapping : row == 0 ? firstRowMappings : mappings) {
            Column source = mapping.source();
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
            words[source.word()] = source.insertValue(words[source.word()], 0);
        }
        for (long remainingBits : words) {
            if (remainingBits != 0) {
                throw reader.createError("row " + row + " of table " + name + " has bits outside its columns");
            }
        }
    }

    private Mapping[] mapColumns(TableLayout layout, int row) {
        Map<String, Column> targets =
                table == null ? Map.of() : table.getLayout().getColumnsByName(row);
        return layout.getColumnsByName(row).entrySet().stream()
                .map(entry -> new Mapping(entry.getKey(), entry.getValue(), targets.get(entry.getKey())))
                .toArray(Mapping[]::new);
    }
}
