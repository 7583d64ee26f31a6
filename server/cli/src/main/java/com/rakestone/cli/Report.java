package com.rakestone.cli;

import com.rakestone.admin.AdminJson;
import com.rakestone.protocol.Prices;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A command's result: named values and tables, printed as text or as one JSON object. */
public final class Report {
    private final Map<String, Object> entries = new LinkedHashMap<>();

    /** Converts units of 0.0001 to a decimal without trailing zeros. */
    public static BigDecimal toDecimal(long price) {
        return new BigDecimal(Prices.format(price));
    }

    /** Adds a value. As text, each element of a list has its own line. */
    public void addValue(String name, Object value) {
        entries.put(name, value);
    }

    public Table addTable(String name, String... columns) {
        Table table = new Table(List.of(columns));
        entries.put(name, table);
        return table;
    }

    void printJson(PrintWriter output) {
        Map<String, Object> object = new LinkedHashMap<>(entries);
        object.replaceAll((name, value) -> value instanceof Table table ? table.toObjects() : value);
        output.println(AdminJson.MAPPER.writeValueAsString(object));
    }

    void printText(PrintWriter output) {
        List<String> lines = new ArrayList<>();
        entries.forEach((name, value) -> {
            if (value instanceof Table table) {
                List<String> tableLines = table.formatLines();
                if (!lines.isEmpty() && !tableLines.isEmpty()) {
                    lines.add("");
                }
                lines.addAll(tableLines);
            } else if (value instanceof List<?> elements) {
                if (!elements.isEmpty()) {
                    lines.add(name + ":");
                }
                elements.forEach(element -> lines.add("  " + Table.toSingleLine(element)));
            } else {
                lines.add(name + ": " + Table.toSingleLine(value));
            }
        });
        // println would write each line separately.
        lines.forEach(line -> output.append(line).append('\n'));
        output.flush();
    }
}
