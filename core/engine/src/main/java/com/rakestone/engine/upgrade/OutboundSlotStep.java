package com.rakestone.engine.upgrade;

import com.rakestone.engine.state.State;
import com.rakestone.engine.table.PagedTable;
import com.rakestone.engine.table.RowTable;
import java.util.Objects;

/** Moves the unconfirmed FIX slots from a hash table to their sessions' rings. */
final class OutboundSlotStep implements ConversionStep {
    private final OldRows slots;

    OutboundSlotStep(OldTables oldTables) {
        slots = oldTables.consumeTable("outbound_slots");
    }

    @Override
    public void fillTables(State state) {
        PagedTable target = (PagedTable) state.tables.getTable("slots");
        RowTable sessions = state.tables.getTable("sequenced_sessions");
        slots.streamAllocatedRows().forEach(row -> {
            int sessionId = (int) slots.get(row, "owner");
            int targetRow = target.claimRow(sessionId, slots.get(row, "key"));
            OldRows.set(
                    sessions,
                    sessionId,
                    "last_stored_slot",
                    sessions.get(sessionId, Objects.requireNonNull(sessions.findColumn(sessionId, "next_slot"))) - 1);
            OldRows.set(target, targetRow, "is_used", 1);
            slots.copyColumns(
                    row,
                    target,
                    targetRow,
                    "type",
                    "is_retry",
                    "detached_order",
                    "names_open_order",
                    "argument",
                    "request_number",
                    "wall_clock_ns");
        });
    }
}
