package com.rakestone.legacy.v4.engine.table;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The columns of a table.
 *
 * @param header if it has columns, they replace those of {@code rows} in the first word of row 0
 */
record TableLayout(RowLayout rows, RowLayout header) {
    private static final String HEADER_SEPARATOR = " |";

    /** Reads the result of {@link #describeColumns}. Throws {@link IllegalArgumentException} if it is invalid. */
    static TableLayout parseDescription(String text) {
        int index = text.indexOf(HEADER_SEPARATOR);
        return index < 0
                ? new TableLayout(RowLayout.parseDescription(text), new RowLayout())
                : new TableLayout(
                        RowLayout.parseDescription(text.substring(0, index)),
                        RowLayout.parseDescription(text.substring(index + HEADER_SEPARATOR.length())));
    }

    String describeColumns() {
        return rows.describeColumns() + (header.getWordCount() == 0 ? "" : HEADER_SEPARATOR + header.describeColumns());
    }

    Map<String, Column> getColumnsByName(int row) {
        Map<String, Column> columns = new LinkedHashMap<>(rows.getColumnsByName());
        if (row == 0) {
            columns.values().removeIf(column -> column.word() < header.getWordCount());
            header.getColumnsByName().forEach((name, column) -> columns.put("header." + name, column));
        }
        return columns;
    }
}
