package com.rakestone.warmup;

import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.KeyedTable;
import com.rakestone.engine.table.RowLayout;
import com.rakestone.engine.table.SnapshotCursor;
import com.rakestone.engine.table.TableSet;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Loads a small snapshot repeatedly while C2 is still idle. A real load otherwise runs on profiled code, because its methods
 * wait in C2's queue behind those of the {@link ReplayWarmUp}. See journal/restart-time.md.
 */
public final class SnapshotWarmUp {
    private static final int ROW_COUNT = 1024;
    private static final int COLUMN_COUNT = 8;
    private static final int LOAD_COUNT = 64;

    private SnapshotWarmUp() {}

    public static void loadSnapshots() {
        RowLayout layout = KeyedTable.createKeyedLayout();
        List<Column> columns = IntStream.range(0, COLUMN_COUNT)
                .mapToObj(index -> layout.addLong("column_" + index))
                .toList();
        KeyedTable table = new KeyedTable(layout, ROW_COUNT);
        for (int key = 0; key < ROW_COUNT; key++) {
            // Each row has zeros, and numbers of another length.
            table.set(table.insertRow(1, key), columns.get(key % COLUMN_COUNT), 1L << (key % Long.SIZE));
        }
        TableSet tables = new TableSet().addTable("rows", table);
        byte[] snapshot = writeSnapshot(tables);
        try {
            for (int count = 0; count < LOAD_COUNT; count++) {
                tables.loadSnapshot(new ByteArrayInputStream(snapshot));
            }
        } catch (IOException cause) {
            throw new UncheckedIOException(cause);
        }
    }

    private static byte[] writeSnapshot(TableSet tables) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        UnsafeBuffer chunk = new UnsafeBuffer(new byte[8192]);
        try (SnapshotCursor cursor = tables.startSnapshot()) {
            while (!cursor.isComplete()) {
                output.write(chunk.byteArray(), 0, cursor.read(chunk, 0, chunk.capacity()));
            }
        }
        return output.toByteArray();
    }
}
