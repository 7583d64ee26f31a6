package com.rakestone.engine.ledger;

import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.RowLayout;
import com.rakestone.engine.table.ScalarTable;

/** The command whose rows the {@link ImportRowTable} has. */
final class ImportStatusTable extends ScalarTable {
    private static final RowLayout LAYOUT = new RowLayout();
    static final Column COMMAND_ID = LAYOUT.addLong("command_id");
    static final Column COMMAND_INDEX = LAYOUT.addLong("command_index");
    static final Column IS_DRY_RUN = LAYOUT.addFlag("is_dry_run");
    static final Column PENDING_COUNT = LAYOUT.addRowNumber("pending_count");

    /** A row of the {@link ImportedExecutionTable}. */
    static final Column LAST_EVICTED_EXECUTION = LAYOUT.addRowNumber("last_evicted_execution");

    ImportStatusTable() {
        super(LAYOUT);
    }
}
