package com.rakestone.legacy.v4.engine.table;

import java.util.List;
import org.agrona.MutableDirectBuffer;

/**
 * The bytes of a snapshot, produced on demand while the tables keep changing. A row is copied when the scan reaches
 * it or just before its first modification, whichever comes first, so the result is the state at the cursor's creation.
 * The bytes depend on that timing; the state that they load does not.
 * Only {@link #readScannedBytes} may run on another thread than the one that owns the tables.
 */
public final class SnapshotCursor implements AutoCloseable {
    /** One step delays the order path by a few microseconds. */
    private static final int ROWS_PER_STEP = 256;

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
        if (isClosed || !blocks.hasUnreadBytes()) {
            scanRows();
        }
        return readScannedBytes(target, offset, maxLength);
    }

    /** Copies the next rows unless the reader is behind. Returns the number of rows visited. */
    public int scanRows() {
        if (isClosed) {
            throw new IllegalStateException("the snapshot cursor is closed");
        }
        int rowCount = 0;
        while (blocks.publishBlocks() && rowCount < ROWS_PER_STEP && scanTableId < tables.size()) {
            scanNextRow();
            rowCount++;
        }
        return rowCount;
    }

    /** As {@link #read}, but only encodes the rows that {@link #scanRows} has copied. */
    public int readScannedBytes(MutableDirectBuffer target, int offset, int maxLength) {
        int length = 0;
        while (length < maxLength && blocks.hasUnreadBytes()) {
            length += blocks.readBytes(target, offset + length, maxLength - length);
        }
        return length;
    }

    /** Returns whether every byte has been read. No read may be in progress. */
    public boolean isComplete() {
        return scanTableId == tables.size() && blocks.publishBlocks() && !blocks.hasUnreadBytes();
    }

    /** Ends copy-on-write. The snapshot is abandoned unless it is complete. */
    @Override
    public void close() {
        if (!isClosed) {
            isClosed = true;
            tables.subList(scanTableId, tables.size()).forEach(RowTable::detachSnapshot);
        }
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
