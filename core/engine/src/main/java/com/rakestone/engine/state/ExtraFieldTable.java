package com.rakestone.engine.state;

import static com.rakestone.protocol.ExtraFields.MAX_LENGTH;

import com.rakestone.engine.table.BytesColumn;
import com.rakestone.engine.table.KeyedTable;
import com.rakestone.engine.table.RowLayout;
import com.rakestone.protocol.ExtraFields;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.LittleEndian;

/** The bytes that {@link ExtraFields} add to a row of another table, keyed by that row. The other rows cost nothing here. */
public final class ExtraFieldTable extends KeyedTable {
    private static final RowLayout LAYOUT = createKeyedLayout();
    private static final BytesColumn BYTES = LAYOUT.addBytes("bytes", MAX_LENGTH);

    private final byte[] loadedBytes = new byte[MAX_LENGTH];

    ExtraFieldTable() {
        super(LAYOUT, 0);
    }

    void putFields(int order, ExtraFields fields) {
        putBytes(order, fields.getBytes(), 0);
    }

    public boolean hasFields(int order) {
        return size() > 0 && findRow(0, order) != NO_ROW;
    }

    public void copyFields(int order, ExtraFields target) {
        getBytes(findRow(0, order), BYTES, loadedBytes, 0);
        target.setPaddedBytes(loadedBytes);
    }

    /** Stores what a zero-padded request entry has after its first {@code headLength} bytes, if it is that long. */
    void putFrameTail(int ownerRow, byte[] frame, int headLength) {
        if (isLongFrame(frame, headLength)) {
            putBytes(ownerRow, frame, headLength);
        }
    }

    /** Completes an entry whose first {@code headLength} bytes are in {@code frame}. */
    void copyFrameTail(int ownerRow, byte[] frame, int headLength) {
        if (isLongFrame(frame, headLength)) {
            getBytes(findRow(0, ownerRow), BYTES, frame, headLength);
        }
    }

    /** Does nothing if {@code ownerRow} has none. */
    void removeBytes(int ownerRow) {
        if (hasFields(ownerRow)) {
            deleteRow(findRow(0, ownerRow));
        }
    }

    private void putBytes(int ownerRow, byte[] source, int offset) {
        int row = insertRow(0, ownerRow);
        for (int index = 0; index < ExtraFields.WORD_COUNT; index++) {
            setElement(row, BYTES, index, LittleEndian.getLong(source, offset + index * Long.BYTES));
        }
    }

    private static boolean isLongFrame(byte[] frame, int headLength) {
        return Frame.HEADER_LENGTH + Frame.getBodyLength(frame, 0) > headLength;
    }
}
