package com.rakestone.engine.upgrade;

import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.state.ReplaceChainTable;
import com.rakestone.engine.state.RequestTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.table.KeyedTable;

/** Gives each kind of row in version 4's table of sent FIX requests a table of its own. */
final class SentRequestStep implements ConversionStep {
    // The kinds beside those of the requests, which are in the high bits of a row's owner.
    private static final int LATEST_REPLACE = 1;
    private static final int ABSENT_ORDER = 5;
    private static final int FILL_ADJUSTMENT = 6;
    private static final int DEFERRED_END = 7;
    private static final int VENUE_QUANTITY = 8;

    private final OldRows rows;

    SentRequestStep(OldTables oldTables) {
        rows = oldTables.consumeTable("sent_requests");
    }

    @Override
    public void fillTables(State state) {
        rows.streamAllocatedRows().forEach(row -> convertRow(state, row));
        rows.streamAllocatedRows()
                .filter(row -> getKind(row) == LATEST_REPLACE)
                .forEach(row -> convertLatestReplace(state, row));
    }

    private void convertRow(State state, int row) {
        switch (getKind(row)) {
            case RequestTable.NEW, RequestTable.CANCEL, RequestTable.REPLACE -> convertRequest(state, row);
            case LATEST_REPLACE -> {}
            case ABSENT_ORDER -> moveColumns(state, row, "absent_orders");
            case FILL_ADJUSTMENT ->
                moveColumns(
                        state,
                        row,
                        "fill_adjustments",
                        "previous_id=adjustment",
                        "first_slot=counted_adjustment",
                        "last_slot=compared_adjustment",
                        "request_number=cumulative_offset",
                        "has_report=is_offset_unknown",
                        "is_refused=has_status_request",
                        "has_end_claim=is_status_request_stale",
                        "repeat_count=pending_status_count",
                        "backoff_count=outdated_status_count");
            case VENUE_QUANTITY -> moveColumns(state, row, "fill_adjustments", "previous_id=venue_quantity");
            case DEFERRED_END ->
                moveColumns(
                        state, row, "deferred_ends", "previous_id=cumulative_quantity", "has_report=answers_cancel");
            default ->
                throw new IllegalStateException(
                        "row " + row + " of sent_requests has the unknown kind " + getKind(row));
        }
    }

    /** A reset or a detach has left the rows of the requests that it removed, which nothing reads. */
    private void convertRequest(State state, int row) {
        int request = state.requests.findRow((int) rows.get(row, "session_id"), rows.get(row, "request_number"));
        if (request == NO_ROW) {
            return;
        }
        int order = state.requests.getInt(request, RequestTable.ORDER);
        KeyedTable target = getTable(state, "slotted_requests");
        int targetRow = target.insertRow(
                getKind(row),
                getKind(row) == RequestTable.REPLACE ? state.requests.get(request, RequestTable.ARGUMENT) : order);
        OldRows.set(target, targetRow, "request", request);
        OldRows.set(target, targetRow, "order", order);
        rows.copyColumns(
                row,
                target,
                targetRow,
                "has_report",
                "is_presumed_lost",
                "may_be_gap_filled",
                "follows_replace",
                "is_refused",
                "has_end_claim",
                "repeat_count",
                "backoff_count",
                "first_slot",
                "last_slot",
                "previous_id");
        state.requests.setLayerData(request, targetRow);
    }

    private void convertLatestReplace(State state, int row) {
        int alias = state.replaceChains.findRow(getStrategyId(row), rows.get(row, "previous_id"));
        int replace = getTable(state, "slotted_requests").findRow(RequestTable.REPLACE, alias);
        if (replace != NO_ROW) {
            KeyedTable target = getTable(state, "latest_replaces");
            OldRows.set(
                    target,
                    target.insertRow(0, state.replaceChains.get(alias, ReplaceChainTable.ORDER)),
                    "sent_request",
                    replace);
        }
    }

    /** Each of {@code renames} is an old column's name, an equals sign and the live column's name. */
    private void moveColumns(State state, int row, String tableName, String... renames) {
        KeyedTable target = getTable(state, tableName);
        int targetRow = target.findOrInsertRow(getStrategyId(row), rows.get(row, "key"));
        for (String rename : renames) {
            String[] names = rename.split("=", 2);
            OldRows.set(target, targetRow, names[1], rows.get(row, names[0]));
        }
    }

    private int getKind(int row) {
        return (int) rows.get(row, "owner") >>> Short.SIZE;
    }

    private int getStrategyId(int row) {
        return (char) rows.get(row, "owner");
    }

    private static KeyedTable getTable(State state, String name) {
        return (KeyedTable) state.tables.getTable(name);
    }
}
