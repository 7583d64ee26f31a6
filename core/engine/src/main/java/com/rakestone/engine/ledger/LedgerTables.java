package com.rakestone.engine.ledger;

import com.rakestone.engine.state.State;
import com.rakestone.engine.table.KeyedTable;

/** The tables of the ledger. */
public final class LedgerTables {
    public final RecentExecutionTable recentExecutions;
    final ImportStatusTable importStatus = new ImportStatusTable();
    final ImportRowTable importRows = new ImportRowTable(importStatus);
    final ImportedExecutionTable importedExecutions = new ImportedExecutionTable(importStatus);
    final CopiedExecutionTable copiedExecutions = new CopiedExecutionTable();

    /** Keyed by (session ID, 0): the drop copies that have had an ExecID of an order session. */
    final KeyedTable matchedDropCopies = new KeyedTable(KeyedTable.createKeyedLayout(), 0);

    final ProvisionalOrderTable provisionalOrders = new ProvisionalOrderTable(importStatus);

    /** Adds the tables to the state's digest and snapshots. */
    public LedgerTables(State state) {
        recentExecutions = new RecentExecutionTable(state.group);
        state.tables
                .addTable("recent_executions", recentExecutions)
                .addTable("import_status", importStatus)
                .addTable("copied_executions", copiedExecutions)
                .addTable("matched_drop_copies", matchedDropCopies)
                .addTable("import_rows", importRows)
                .addTable("imported_executions", importedExecutions)
                .addTable("provisional_orders", provisionalOrders);
    }

    /** Returns the heap of the full tables, which are not preallocated. */
    public long estimateHeapBytes() {
        return RecentExecutionTable.MAX_ROW_COUNT * recentExecutions.getBytesPerRow()
                + ImportedExecutionTable.MAX_ROW_COUNT * importedExecutions.getBytesPerRow()
                + ProvisionalOrderTable.MAX_ROW_COUNT * provisionalOrders.getBytesPerRow();
    }
}
