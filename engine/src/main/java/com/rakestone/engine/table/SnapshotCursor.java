package com.rakestone.engine.table;

import java.util.List;
import org.agrona.MutableDirectBuffer;

/**
 * The bytes of a snapshot, produced on demand while the tables keep changing. A row is encoded when the scan reaches
 * it or just before its first modification, whichever comes first, so the result is the state at the cursor's creation.
 * The bytes depend on that timing; the state that they load does not. Only the thread that owns the tables may use it.
 */
public final class SnapshotCursor implements AutoCloseable {
    /** Bounds the time of one {@link #read} over rows that are mostly empty. */
    private static final int MAX_ROWS_PER_READ = 8192;

    private final List<RowTable> tables;
    private final long digest;
    private final SnapshotBlockQueue blocks;
    private int scanTableId;
    private int scanRow;
    private boolean isClosed;

    SnapshotCursor(List<RowTable> tables, String description, long digest, SnapshotBlockQueue blocks) {
        this.blocks = blocks;
        this.tables = tables;
        this.digest = digest;
        blocks.writeNumber(SnapshotFormat.VERSION);
        blocks.writeText(description);
        blocks.beginRecord(1 + tables.size());
        blocks.writeNumber(tables.size());
        for (RowTable table : tables) {
            blocks.writeNumber(table.getRowLimit());
        }
        blocks.sealBlock();
        for (int tableId = 0; tableId < tables.size(); tableId++) {
            tables.get(tableId).attachSnapshot(this, tableId);
        }
    }

    /** Writes the next bytes, at most {@code maxLength}, and returns their number. That can be 0 before the end. */
    public int read(MutableDirectBuffer target, int offset, int maxLength) {
        if (isClosed) {
            throw new IllegalStateException("the snapshot cursor is closed");
        }
        int length = 0;
        int rowCount = 0;
        while (length < maxLength && rowCount < MAX_ROWS_PER_READ && !isComplete()) {
            if (blocks.hasSealedBlock()) {
                length += blocks.readBytes(target, offset + length, maxLength - length);
            } else {
                scanNextRow();
                rowCount++;
            }
        }
        return length;
    }

    /** Returns whether every byte has been read. */
    public boolean isComplete() {
        return scanTableId == tables.size() && !blocks.hasSealedBlock();
    }

    /** Ends copy-on-write. The snapshot is abandoned unless it is complete. */
    @Override
    public void close() {
        if (!isClosed) {
            isClosed = true;
            tables.subList(scanTableId, tables.size()).forEach(RowTable::detachSnapshot);
        }
    }

    boolean isScanning() {
        return !isClosed && scanTableId < tables.size();
    }

    void writeRow(int tableId, RowTable table, int row) {
        blocks.beginRecord(2 + table.getRowWidth());
        blocks.writeNumber(tableId + 1L);
        blocks.writeNumber(row);
        blocks.writeWords(table, row);
    }

    private void scanNextRow() {
        RowTable table = tables.get(scanTableId);
        if (scanRow < table.getSnapshotRowLimit()) {
            table.preserveRow(scanRow++);
            return;
        }
        table.detachSnapshot();
        scanRow = 0;
        if (++scanTableId == tables.size()) {
            blocks.beginRecord(2);
            blocks.writeNumber(SnapshotFormat.END_MARKER);
            blocks.writeNumber(digest);
            blocks.sealBlock();
        }
    }
}
