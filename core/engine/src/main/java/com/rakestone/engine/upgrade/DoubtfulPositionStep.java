package com.rakestone.engine.upgrade;

import com.rakestone.engine.state.CarriedExposureTable;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.State;
import com.rakestone.protocol.sbe.Side;

/**
 * Drops version 4's record of what a load may include. A quantity in doubt is part of its position's working quantity, and
 * stays reserved until 'clear-breaks'.
 */
final class DoubtfulPositionStep implements ConversionStep {
    private final OldRows doubtfulPositions;

    DoubtfulPositionStep(OldTables oldTables) {
        doubtfulPositions = oldTables.consumeTable("doubtful_positions");
        oldTables.consumeTable("load_changes");
        oldTables.consumeColumn("group", "last_loaded_day");
        oldTables.consumeColumn("group", "has_set_position");
        oldTables.consumeColumn("group", "restore_load_index");
        oldTables.consumeColumn("group", "last_evicted_load_change");
        oldTables.dropColumn("positions", "is_set_today");
        oldTables.dropColumn("orders", "precedes_position_set");
    }

    @Override
    public void fillTables(State state) {
        doubtfulPositions.streamAllocatedRows().forEach(row -> {
            int position = (int) doubtfulPositions.get(row, "key");
            keepReservation(state.carriedExposure, position, Side.BUY, doubtfulPositions.get(row, "reserved_buys"));
            keepReservation(state.carriedExposure, position, Side.SELL, doubtfulPositions.get(row, "reserved_sells"));
        });
        // Version 4 has recorded no execution's time, so no cutoff can precede its last entry.
        boolean hasCurrentExecutions = state.counters.hasRequestOrExecution();
        long timeNs = state.group.get(GroupTable.LAST_WALL_CLOCK_NS);
        state.group.set(GroupTable.LAST_EXECUTION_OF_DAY_NS, hasCurrentExecutions ? timeNs : 0);
        state.group.set(
                GroupTable.LAST_EXECUTION_OF_ENDED_DAYS_NS,
                state.group.isSet(GroupTable.PREVIOUS_TRADING_DAY) ? timeNs : 0);
    }

    private static void keepReservation(CarriedExposureTable rows, int position, Side side, long quantity) {
        if (quantity != 0) {
            int row =
                    rows.findOrInsertRow(CarriedExposureTable.UNRECONCILED, CarriedExposureTable.toKey(position, side));
            rows.add(row, CarriedExposureTable.QUANTITY, quantity);
        }
    }
}
