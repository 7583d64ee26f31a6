package com.rakestone.engine.upgrade;

import com.rakestone.engine.state.State;

/**
 * Converts the columns that one change of the tables has renamed, moved, split or removed. Its constructor takes them
 * from {@link OldTables}, and {@link StateConversion#STEPS} lists that constructor.
 */
interface ConversionStep {
    /**
     * Runs after the unchanged columns are copied and the tables' own indexes are built, and after the earlier steps.
     * Every replica must get the same rows, so nothing may depend on an old table's row limit.
     */
    void fillTables(State state);
}
