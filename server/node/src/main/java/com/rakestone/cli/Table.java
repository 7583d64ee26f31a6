package com.rakestone.cli;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/** Rows with named columns, part of a {@link Report}. */
public final class Table {
    private static final int COLUMN_GAP = 2;

    private final List<String> columns;
    private final List<List<?>> rows = new ArrayList<>();

    Table(List<String> columns) {
        this.columns = columns;
    }

    /** Adds one cell per column. An empty cell is an empty {@link Optional}. */
    public void addRow(Object... cells) {
        rows.add(List.of(cells));
    }

    List<Map<String, Object>> toObjects() {
        List<Map<String, Object>> objects = new ArrayList<>();
        for (List<?> row : rows) {
            Map<String, Object> object = new LinkedHashMap<>();
            columns.forEach(column -> object.put(column, row.get(object.size())));
            objects.add(object);
        }
        return objects;
    }

    /** Returns the header and the rows in aligned columns, or nothing if there is no row. */
    List<String> formatLines() {
        if (rows.isEmpty()) {
            return List.of();
        }
        List<List<String>> lines = new ArrayList<>();
        lines.add(
                columns.stream().map(column -> column.toUpperCase(Locale.ROOT)).toList());
        rows.forEach(row -> lines.add(row.stream().map(Table::toSingleLine).toList()));
        int[] widths = new int[columns.size()];
        lines.forEach(line -> Arrays.setAll(
                widths, index -> Math.max(widths[index], line.get(index).length())));
        return lines.stream().map(line -> alignCells(line, widths)).toList();
    }

    private static String alignCells(List<String> cells, int[] widths) {
        StringBuilder line = new StringBuilder();
        for (int index = 0; index < widths.length; index++) {
            line.append(cells.get(index))
                    .append(" ".repeat(widths[index] - cells.get(index).length() + COLUMN_GAP));
        }
        return line.toString().stripTrailing();
    }

    /** Formats a value without control characters, which a terminal would interpret. */
    static String toSingleLine(Object value) {
        if (value instanceof Optional<?> optional) {
            return optional.map(Table::toSingleLine).orElse("-");
        }
        char[] text = (value instanceof BigDecimal number ? number.toPlainString() : value.toString()).toCharArray();
        for (int index = 0; index < text.length; index++) {
            text[index] = Character.isISOControl(text[index]) ? ' ' : text[index];
        }
        return new String(text);
    }
}
