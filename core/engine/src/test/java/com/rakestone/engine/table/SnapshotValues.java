package com.rakestone.engine.table;

import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.fix.FixLayer;
import com.rakestone.engine.ouch.OuchLayer;
import com.rakestone.engine.state.State;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Compares two snapshots value by value. */
public final class SnapshotValues {
    private SnapshotValues() {}

    public static List<String> listDifferences(byte[] expectedSnapshot, byte[] actualSnapshot) throws IOException {
        Map<String, Long> expected = readNonZeroValues(expectedSnapshot);
        Map<String, Long> actual = readNonZeroValues(actualSnapshot);
        return Stream.concat(expected.keySet().stream(), actual.keySet().stream())
                .distinct()
                .filter(name -> !expected.getOrDefault(name, 0L).equals(actual.get(name)))
                .map(name ->
                        name + " is " + actual.getOrDefault(name, 0L) + ", expected " + expected.getOrDefault(name, 0L))
                .toList();
    }

    private static Map<String, Long> readNonZeroValues(byte[] snapshot) throws IOException {
        State state = OuchLayer.addTables(FixLayer.addTables(new State(Capacities.MINIMAL)));
        state.loadSnapshot(new ByteArrayInputStream(snapshot));
        Map<String, Long> values = new LinkedHashMap<>();
        state.tables
                .getTablesByName()
                .forEach((tableName, table) -> IntStream.range(0, table.getRowLimit())
                        .forEach(row -> table.getLayout().getColumnsByName(row).forEach((columnName, column) -> {
                            if (table.isSet(row, column)) {
                                values.put(tableName + "[" + row + "]." + columnName, table.get(row, column));
                            }
                        })));
        return values;
    }
}
