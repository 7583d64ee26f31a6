package com.rakestone.engine.upgrade;

import com.rakestone.engine.state.State;
import com.rakestone.legacy.v4.engine.table.TableRows;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Converts the state of version 4 into the live tables. A table or column that keeps its name and meaning needs no
 * code, and a new one starts as zeros. Any other change adds a step. See journal/engine-freeze.md.
 */
final class StateConversion {
    /** In the order in which they run. */
    static final List<Function<OldTables, ConversionStep>> STEPS = List.of(
            ActiveVersionStep::new,
            ObsoleteColumnStep::new,
            DoubtfulPositionStep::new,
            OutboundSlotStep::new,
            SentRequestStep::new,
            OrderIdentityStep::new,
            SessionPoolStep::new,
            RestoreStep::new);

    private final OldTables oldTables;
    private final List<ConversionStep> steps;

    StateConversion(Map<String, TableRows> tablesByName) {
        oldTables = new OldTables(tablesByName);
        steps = STEPS.stream().map(constructor -> constructor.apply(oldTables)).toList();
    }

    void fillState(State state) {
        state.tables.replaceRows(oldTables::copyColumns);
        steps.forEach(step -> step.fillTables(state));
        // A step may have written a key or a row's allocation flag as a plain column.
        state.tables.rebuildIndexes();
        state.rebuildDerivedIndexes();
    }

    /** Returns the old columns that no step consumes, although the live tables cannot store all their values. */
    List<String> listUnconvertibleColumns(State state) {
        return oldTables.listUnconvertibleColumns(state.tables.getTablesByName());
    }
}
