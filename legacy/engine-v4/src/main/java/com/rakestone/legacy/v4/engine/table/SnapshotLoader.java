package com.rakestone.legacy.v4.engine.table;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;

/** Reads a snapshot into empty tables. */
record SnapshotLoader(TableSet tables, SnapshotReader reader, ObjIntConsumer<RowTable> beforeAllocation) {
    private static final String FORMAT_8_DESCRIPTION = "format-8.txt";

    void readTables() throws IOException {
        long version = reader.readNumber();
        boolean isFormat8 = version == SnapshotFormat.UNDESCRIBED_VERSION;
        if (!isFormat8 && version != SnapshotFormat.VERSION) {
            throw reader.createError("format version is " + version + ", expected " + SnapshotFormat.UNDESCRIBED_VERSION
                    + " or " + SnapshotFormat.VERSION);
        }
        List<String> descriptions = (isFormat8 ? readFormat8Description() : reader.readText())
                .lines()
                .toList();
        reader.expectNumber("table count", descriptions.size());
        List<StoredTable> storedTables = new ArrayList<>();
        for (String description : descriptions) {
            storedTables.add(readTable(description));
        }
        int marker;
        while ((marker = reader.readIndex("table marker", storedTables.size() + 1)) != SnapshotFormat.END_MARKER) {
            storedTables.get(marker - 1).readRow(reader);
        }
        reader.expectNumber(
                "digest",
                isFormat8
                        ? storedTables.stream()
                                .mapToLong(StoredTable::getFormat8Digest)
                                .reduce(0, Hashes::combineHash)
                        : tables.getDigest());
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

    private static String readFormat8Description() throws IOException {
        try (InputStream input = SnapshotLoader.class.getResourceAsStream(FORMAT_8_DESCRIPTION)) {
            return new String(Objects.requireNonNull(input).readAllBytes(), US_ASCII);
        }
    }
}
