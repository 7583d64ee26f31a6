package com.rakestone.engine.upgrade;

import com.rakestone.engine.state.State;
import com.rakestone.engine.table.RingTable;
import com.rakestone.engine.table.RowTable;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** Appends the rows of the evicting table of FIX order identities to their ring, oldest first. */
final class OrderIdentityStep implements ConversionStep {
    private final OldRows identities;
    private final OldRows instructions;
    private final IntToLongFunction lastEvictedRow;

    OrderIdentityStep(OldTables oldTables) {
        identities = oldTables.consumeTable("order_identities");
        instructions = oldTables.consumeTable("identity_instructions");
        lastEvictedRow = oldTables.consumeColumn("group", "last_evicted_identity");
    }

    @Override
    public void fillTables(State state) {
        RingTable ring = (RingTable) state.tables.getTable("identity_ring");
        RowTable ringInstructions = state.tables.getTable("identity_ring_instructions");
        long newestRow = lastEvictedRow.applyAsLong(0);
        IntStream.concat(
                        identities.streamAllocatedRows().filter(row -> row > newestRow),
                        identities.streamAllocatedRows().filter(row -> row <= newestRow))
                .forEach(row -> {
                    int targetRow = ring.appendRow();
                    identities.copyColumns(
                            row,
                            ring,
                            targetRow,
                            "owner",
                            "key",
                            "strategy_id",
                            "is_cancel",
                            "order_id",
                            "current_id",
                            "order_key",
                            "filled_quantity",
                            "has_instructions",
                            "is_from_search");
                    if (identities.get(row, "has_instructions") != 0) {
                        ringInstructions.ensureRow(targetRow);
                        instructions.copyRow(row, ringInstructions, targetRow);
                    }
                });
    }
}
