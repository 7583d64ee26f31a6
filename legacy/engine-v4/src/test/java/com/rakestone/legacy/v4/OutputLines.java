package com.rakestone.legacy.v4;

import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Describes an engine's output as the lines of a golden journal, whose format is fixed. It reads fields by name, so that
 * it serves the types of the frozen and of the live engine.
 */
public final class OutputLines {
    /** Starts a word that a later build may extend, because messages grow by appended fields. */
    public static final String BYTES_PREFIX = "bytes=";

    private static final List<String> EVENT_FIELDS = List.of(
            "type",
            "reason",
            "sequence",
            "journalIndex",
            "journalTimeNs",
            "clientOrderId",
            "orderId",
            "quantity",
            "price",
            "executionId",
            "limitAmount",
            "usedAmount",
            "requestedAmount",
            "isNotional",
            "venueId");

    private static final Pattern MAP_ENTRIES = Pattern.compile("(?<==\\{)[^}]*");

    private OutputLines() {}

    public static String describeEvent(int strategyId, Object event) {
        StringJoiner line = new StringJoiner(",").add("event").add(Integer.toString(strategyId));
        try {
            for (String name : EVENT_FIELDS) {
                line.add(String.valueOf(event.getClass().getField(name).get(event)));
            }
        } catch (ReflectiveOperationException cause) {
            throw new IllegalStateException(cause);
        }
        return line.toString();
    }

    /** Omits each {@code detail}, because a later build may reword a message. */
    public static String describeRecord(String kind, Record value) {
        return kind + describeFields("", value);
    }

    /** Returns the lines whose first word is one of {@code kinds}. */
    public static List<String> selectKinds(List<String> lines, Set<String> kinds) {
        return lines.stream()
                .filter(line -> kinds.contains(line.split("[ ,]", 2)[0]))
                .toList();
    }

    /** A later build may add fields to a result, and append bytes to a message. */
    public static boolean matchLines(List<String> actual, List<String> expected) {
        return actual.size() == expected.size()
                && IntStream.range(0, actual.size())
                        .allMatch(index -> containsWords(actual.get(index), expected.get(index)));
    }

    private static boolean containsWords(String actualLine, String expectedLine) {
        return actualLine.equals(expectedLine)
                || Stream.of(sortMapEntries(expectedLine).split(" ", -1))
                        .map(word -> word.startsWith(BYTES_PREFIX) ? " " + word : " " + word + " ")
                        .allMatch((" " + sortMapEntries(actualLine) + " ")::contains);
    }

    /** The order of an unmodifiable map differs between processes. */
    private static String sortMapEntries(String line) {
        return MAP_ENTRIES
                .matcher(line)
                .replaceAll(entries ->
                        Stream.of(entries.group().split(", ", -1)).sorted().collect(Collectors.joining(",")));
    }

    private static String describeFields(String path, Object value) {
        StringBuilder words = new StringBuilder();
        if (value instanceof List<?> list) {
            words.append(describeFields(path + ".size", list.size()));
            for (int index = 0; index < list.size(); index++) {
                words.append(describeFields(path + "." + index, list.get(index)));
            }
        } else if (value instanceof Record) {
            for (RecordComponent component : value.getClass().getRecordComponents()) {
                words.append(describeFields(path + "." + component.getName(), readComponent(component, value)));
            }
        } else if (!path.endsWith(".detail")) {
            words.append(" " + path + "=" + value);
        }
        return words.toString();
    }

    private static Object readComponent(RecordComponent component, Object record) {
        try {
            component.getAccessor().setAccessible(true);
            return component.getAccessor().invoke(record);
        } catch (ReflectiveOperationException cause) {
            throw new IllegalStateException(cause);
        }
    }
}
