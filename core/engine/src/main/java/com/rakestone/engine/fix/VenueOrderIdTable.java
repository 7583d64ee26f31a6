package com.rakestone.engine.fix;

import com.rakestone.engine.table.BytesColumn;
import com.rakestone.engine.table.KeyedTable;
import com.rakestone.engine.table.RowLayout;
import com.rakestone.protocol.InboundMessageCodec;
import com.rakestone.protocol.OutboundMessage;

/** A venue's OrderIDs, under the keys of the rows that they belong to. */
final class VenueOrderIdTable extends KeyedTable {
    private static final RowLayout LAYOUT = createKeyedLayout();
    private static final BytesColumn ID = LAYOUT.addBytes("id", InboundMessageCodec.MAX_ID_LENGTH);

    VenueOrderIdTable() {
        super(LAYOUT, 0);
    }

    void putId(int owner, long key, CharSequence id) {
        int row = findOrInsertRow(owner, key);
        for (int wordIndex = 0; wordIndex < ID.wordCount(); wordIndex++) {
            long word = 0;
            int offset = wordIndex * Long.BYTES;
            for (int index = offset; index < Math.min(id.length(), offset + Long.BYTES); index++) {
                word |= (id.charAt(index) & 0xFFL) << ((index - offset) * Byte.SIZE);
            }
            setElement(row, ID, wordIndex, word);
        }
    }

    void putId(int owner, long key, VenueOrderIdTable source, int sourceRow) {
        int row = findOrInsertRow(owner, key);
        for (int wordIndex = 0; wordIndex < ID.wordCount(); wordIndex++) {
            setElement(row, ID, wordIndex, source.getElement(sourceRow, ID, wordIndex));
        }
    }

    /** Does nothing for {@code NO_ROW}. */
    void copyId(int row, OutboundMessage target) {
        if (row != NO_ROW) {
            getBytes(row, ID, target.claimVenueOrderId(), 0);
        }
    }
}
