package com.rakestone.config.toml;

import com.rakestone.config.Address;
import java.lang.reflect.RecordComponent;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Formats records as TOML with one section per table, omitting defaults. Jackson's generator writes an array of tables
 * on a single line, which is impractical to edit.
 */
final class RecordFormatter {
    private final Path baseDirectory;
    private final RecordBinder binder;
    private final StringBuilder text = new StringBuilder();

    private RecordFormatter(Path baseDirectory) {
        this.baseDirectory = baseDirectory;
        this.binder = new RecordBinder(baseDirectory);
    }

    /** Returns the TOML for {@code root}. Paths inside {@code baseDirectory} are relative to it. */
    static String format(Record root, Path baseDirectory) {
        RecordFormatter formatter = new RecordFormatter(baseDirectory);
        formatter.appendTable("", root);
        return formatter.text.toString();
    }

    private void appendTable(String keyPrefix, Object table) {
        Map<String, Object> values = getNonDefaultValues(table);
        values.forEach((key, value) -> {
            if (!isSection(value)) {
                text.append(key).append(" = ").append(formatValue(value)).append('\n');
            }
        });
        values.forEach((key, value) -> {
            if (isSection(value)) {
                appendSection(keyPrefix + key, value);
            }
        });
    }

    private void appendSection(String keyPath, Object section) {
        if (section instanceof List<?> tables) {
            for (Object table : tables) {
                text.append("\n[[").append(keyPath).append("]]\n");
                appendTable(keyPath + ".", table);
            }
        } else {
            text.append("\n[").append(keyPath).append("]\n");
            appendTable(keyPath + ".", section);
        }
    }

    private Map<String, Object> getNonDefaultValues(Object table) {
        Map<String, Object> values = new LinkedHashMap<>();
        for (RecordComponent component : table.getClass().getRecordComponents()) {
            Object value = getValue(table, component);
            if (value instanceof Optional<?> optional) {
                optional.ifPresent(content -> values.put(RecordBinder.getKey(component), content));
            } else if (!component.isAnnotationPresent(Default.class)
                    || !value.equals(binder.bindComponent(null, component))) {
                values.put(RecordBinder.getKey(component), value);
            }
        }
        return values;
    }

    private static Object getValue(Object table, RecordComponent component) {
        try {
            return component.getAccessor().invoke(table);
        } catch (ReflectiveOperationException cause) {
            throw new IllegalStateException("cannot read " + component, cause);
        }
    }

    private static boolean isSection(Object value) {
        if (value instanceof List<?> elements) {
            return !elements.isEmpty() && isSection(elements.get(0));
        }
        return value instanceof Record && !(value instanceof Address);
    }

    private String formatValue(Object value) {
        if (value instanceof List<?> elements) {
            return elements.stream().map(this::formatValue).collect(Collectors.joining(", ", "[", "]"));
        }
        if (value instanceof Number || value instanceof Boolean) {
            return value.toString();
        }
        if (value instanceof Path path && path.startsWith(baseDirectory) && !path.equals(baseDirectory)) {
            return Toml.quoteString(baseDirectory.relativize(path).toString());
        }
        return Toml.quoteString(value instanceof Enum<?> ? RecordBinder.formatEnum(value) : value.toString());
    }
}
