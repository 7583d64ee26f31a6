package com.rakestone.legacy.v4.engine.state;

import com.rakestone.legacy.v4.engine.table.BytesColumn;
import com.rakestone.legacy.v4.engine.table.KeyedTable;
import com.rakestone.legacy.v4.engine.table.RowLayout;
import com.rakestone.legacy.v4.protocol.sbe.AllocationEntryEncoder;

/** The allocation messages that their receivers have not confirmed, keyed by (group ID, message number). */
public final class OutboxTable extends KeyedTable {
    private static final RowLayout LAYOUT = createKeyedLayout();

    public static final BytesColumn BODY = LAYOUT.addBytes("body", AllocationEntryEncoder.BLOCK_LENGTH);

    OutboxTable() {
        super(LAYOUT, 0);
    }
}
