package com.rakestone.engine.admin;

import com.rakestone.engine.state.NamedTable;
import com.rakestone.engine.state.PositionCapacity;
import com.rakestone.engine.state.State;
import com.rakestone.engine.table.SlotTable;
import com.rakestone.protocol.Names;

/** Checks that throw {@link CommandRefusal}. */
final class Validation {
    static final int MAX_ID = 0xFFFF;

    private Validation() {}

    static String requireName(String fieldName, String name) {
        if (!Names.isValid(name)) {
            throw new CommandRefusal(fieldName + " '" + name + "' is not a valid name");
        }
        return name;
    }

    static int requireKnownName(String fieldName, NamedTable table, String name) {
        int id = table.findId(name);
        if (id < 0) {
            throw new CommandRefusal("unknown " + fieldName + " '" + name + "'");
        }
        return id;
    }

    static int requireId(String fieldName, int id) {
        return (int) requireRange(fieldName, id, 1, MAX_ID);
    }

    static long requireRange(String fieldName, long value, long min, long max) {
        if (value < min || value > max) {
            throw new CommandRefusal(fieldName + " " + value + " must be between " + min + " and " + max);
        }
        return value;
    }

    static void requireCapacity(String capacityName, long requiredCount, long capacity) {
        if (requiredCount > capacity) {
            throw new CommandRefusal(
                    "the command needs " + capacityName + " of " + requiredCount + ", but it is " + capacity);
        }
    }

    /** Returns the position, which is added if the capacity allows it: orders may have used it up since validation. */
    static int requirePosition(State state, int accountId, int symbolId) {
        if (state.positions.findRow(accountId, symbolId) == SlotTable.NO_ROW) {
            requireCapacity(
                    "maxPositions", state.positions.size() + 1L, PositionCapacity.getCapacity(state, accountId));
        }
        return state.positions.findOrAddPosition(accountId, symbolId);
    }
}
