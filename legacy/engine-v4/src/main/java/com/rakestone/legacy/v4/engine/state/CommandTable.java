package com.rakestone.legacy.v4.engine.state;

import com.rakestone.legacy.v4.engine.table.Column;
import com.rakestone.legacy.v4.engine.table.RingTable;
import com.rakestone.legacy.v4.engine.table.RowLayout;
import java.util.OptionalInt;

/** The results of the latest applied admin commands, which answer their retries. */
public final class CommandTable extends RingTable {
    private static final int CAPACITY = 4096;
    private static final RowLayout LAYOUT = new RowLayout();

    public static final Column COMMAND_ID = LAYOUT.addLong("command_id");
    public static final Column FINGERPRINT = LAYOUT.addLong("fingerprint");
    public static final Column JOURNAL_INDEX = LAYOUT.addLong("journal_index");
    public static final Column AFFECTED_COUNT = LAYOUT.addLong("affected_count");

    CommandTable() {
        super(LAYOUT, CAPACITY);
    }

    public OptionalInt findCommand(long commandId) {
        return streamRows().filter(row -> get(row, COMMAND_ID) == commandId).findFirst();
    }
}
