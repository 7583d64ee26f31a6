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

    /** The COMMAND_INDEX of the latest batch of {@link DropCopies}. */
    static final Column COPY_BATCH_INDEX = LAYOUT.addLong("copy_batch_index");

    /** The executions that drop copies have delivered. */
    static final Column COPY_COUNT = LAYOUT.addLong("copy_count");

    /** A row of the {@link ProvisionalOrderTable}. */
    static final Column LAST_EVICTED_ORDER = LAYOUT.addRowNumber("last_evicted_order");

    ImportStatusTable() {
        super(LAYOUT);
    }
}
