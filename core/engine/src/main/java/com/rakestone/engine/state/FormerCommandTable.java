package com.rakestone.engine.state;

import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.RingTable;
import com.rakestone.engine.table.RowLayout;

/** The IDs of the commands that the {@link CommandTable} has evicted. */
public final class FormerCommandTable extends RingTable {
    static final int CAPACITY = 524_288;

    private static final RowLayout LAYOUT = new RowLayout();
    private static final Column COMMAND_ID = LAYOUT.addLong("command_id");

    FormerCommandTable() {
        super(LAYOUT, CAPACITY);
    }

    public void addId(long commandId) {
        set(appendRow(), COMMAND_ID, commandId);
    }

    /** Returns whether an ID that the table lacks may have been applied. */
    public boolean hasForgottenIds() {
        return findReplacedRow().isPresent();
    }

    /** It scans the table, because an index would need four times its memory. */
    public boolean containsId(long commandId) {
        for (int row = 1; row < getRowLimit(); row++) {
            if (get(row, COMMAND_ID) == commandId && commandId != 0) {
                return true;
            }
        }
        return false;
    }
}
