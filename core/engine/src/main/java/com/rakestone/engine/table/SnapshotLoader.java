package com.rakestone.engine.table;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;

/** Reads a snapshot into empty tables. */
record SnapshotLoader(TableSet tables, SnapshotReader reader, ObjIntConsumer<RowTable> beforeAllocation) {
    void readTables() throws IOException {
        reader.expectNumber("format version", SnapshotFormat.VERSION);
        List<String> descriptions = reader.readText().lines().toList();
        reader.expectNumber("table count", descriptions.size());
        List<StoredTable> storedTables = new ArrayList<>();
        for (String description : descriptions) {
            storedTables.add(readTable(description));
        }
        int marker;
        while ((marker = reader.readIndex("table marker", storedTables.size() + 1)) != SnapshotFormat.END_MARKER) {
            storedTables.get(marker - 1).readRow(reader);
        }
        reader.expectNumber("digest", tables.getDigest());
    }

    private StoredTable readTable(String description) throws IOException {
        int rowLimit = reader.readIndex("row limit", 1 << RowLayout.ROW_NUMBER_BITS);
        String name = description.split(" ", 2)[0];
        RowTable table = tables.getTablesByName().get(name);
        if (table != null) {
            beforeAllocation.accept(table, rowLimit);
        }
        try {
            return new StoredTable(
                    name,
                    TableLayout.parseDescription(description.substring(name.length())),
                    rowLimit,
                    Stream.of(name, name + TableSet.EXTENSION_SUFFIX)
                            .map(tables.getTablesByName()::get)
                            .filter(Objects::nonNull)
                            .toList());
        } catch (IllegalArgumentException invalid) {
            throw reader.createError("table " + name + ": " + invalid.getMessage());
        }
    }
}
