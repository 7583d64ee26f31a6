package com.rakestone.engine.table;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.agrona.CloseHelper;
import org.agrona.collections.LongArrayList;
import org.agrona.concurrent.OneToOneConcurrentArrayQueue;
import org.jspecify.annotations.Nullable;

/** Tables that are digested, saved and loaded together. Snapshots and digests identify a table by its name. */
public final class TableSet {
    static final String EXTENSION_SUFFIX = "_extension";

    /** About 57 MiB. */
    private static final int MAX_FREE_BLOCK_COUNT = 8192;

    private final List<RowTable> tables = new ArrayList<>();
    private final Map<String, RowTable> tablesByName = new LinkedHashMap<>();
    private final LongArrayList digestFactors = new LongArrayList();
    private final StringBuilder description = new StringBuilder();

    /** Kept between snapshots, so that copy-on-write allocates only until it has reached its largest backlog. */
    private final Queue<long[]> freeBlocks = new OneToOneConcurrentArrayQueue<>(MAX_FREE_BLOCK_COUNT);

    private @Nullable SnapshotCursor lastSnapshot;

    /** A {@code name} that a release has stored must keep its meaning. */
    public TableSet addTable(String name, RowTable table) {
        if (tablesByName.put(name, table) != null) {
            throw new IllegalArgumentException("duplicate table name " + name);
        }
        tables.add(table);
        digestFactors.addLong(Hashes.combineHash(0, name.hashCode()) | 1);
        description.append(name).append(table.getLayout().describeColumns()).append('\n');
        return this;
    }

    /** A stored column that the table {@code name} lacks is loaded into the same row of {@code extension}. */
    public TableSet addExtension(String name, RowTable extension) {
        return addTable(name + EXTENSION_SUFFIX, extension);
    }

    /** Neither the order of the tables nor an empty table affects it, so it is equal in every build with equal content. */
    public long getDigest() {
        long digest = 0;
        for (int tableId = 0; tableId < tables.size(); tableId++) {
            digest += Hashes.foldBits(tables.get(tableId).getDigest() * digestFactors.getLong(tableId));
        }
        return digest;
    }

    /** Closes the previous cursor, if it is still open. */
    public SnapshotCursor startSnapshot() {
        CloseHelper.close(lastSnapshot);
        lastSnapshot =
                new SnapshotCursor(tables, description.toString(), getDigest(), new SnapshotBlockQueue(freeBlocks));
        return lastSnapshot;
    }

    /** Replaces the content of every table and closes an open cursor. After an exception the tables are empty. */
    public void loadSnapshot(InputStream input) throws IOException {
        loadSnapshot(input, (table, rowLimit) -> {});
    }

    /** {@code beforeAllocation} gets each table with its stored row limit, before the table grows to that. */
    public void loadSnapshot(InputStream input, ObjIntConsumer<RowTable> beforeAllocation) throws IOException {
        CloseHelper.close(lastSnapshot);
        tables.forEach(RowTable::clearRows);
        try {
            new SnapshotLoader(this, new SnapshotReader(input), beforeAllocation).readTables();
        } catch (IOException failure) {
            tables.forEach(RowTable::clearRows);
            throw failure;
        } finally {
            rebuildIndexes();
        }
    }

    /** Empties every table, and lets {@code writer} set their columns without regard to their indexes. */
    public void replaceRows(Consumer<Map<String, RowTable>> writer) {
        CloseHelper.close(lastSnapshot);
        tables.forEach(RowTable::clearRows);
        writer.accept(getTablesByName());
        rebuildIndexes();
    }

    /** Frees the tables' unused rows, or allocates them again. Neither changes the content. */
    public void setPreallocated(boolean isPreallocated) {
        tables.forEach(isPreallocated ? RowTable::resumePreallocation : RowTable::suspendPreallocation);
    }

    public void rebuildIndexes() {
        tables.forEach(RowTable::rebuildIndexes);
    }

    public RowTable getTable(String name) {
        return Objects.requireNonNull(tablesByName.get(name), name);
    }

    public Map<String, RowTable> getTablesByName() {
        return Collections.unmodifiableMap(tablesByName);
    }
}
