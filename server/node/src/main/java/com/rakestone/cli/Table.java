package com.rakestone.cli;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Rows with named columns, part of a {@link Report}. */
public final class Table {
    private static final Pattern CONTROL_CHARACTER = Pattern.compile("\\p{Cc}");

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
        String lineFormat = IntStream.range(0, columns.size())
                .mapToObj(index -> "%-"
                        + lines.stream()
                                .mapToInt(line -> line.get(index).length())
                                .max()
                                .orElseThrow() + "s")
                .collect(Collectors.joining("  "));
        return lines.stream()
                .map(line -> lineFormat.formatted(line.toArray()).stripTrailing())
                .toList();
    }

    /** Formats a value without control characters, which a terminal would interpret. */
    static String toSingleLine(Object value) {
        return value instanceof Optional<?> optional
                ? optional.map(Table::toSingleLine).orElse("-")
                : CONTROL_CHARACTER
                        .matcher(value instanceof BigDecimal number ? number.toPlainString() : value.toString())
                        .replaceAll(" ");
    }
}
