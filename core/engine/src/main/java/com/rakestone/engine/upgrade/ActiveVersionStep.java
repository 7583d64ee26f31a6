package com.rakestone.engine.upgrade;

import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.State;
import com.rakestone.protocol.Versions;
import java.util.function.IntToLongFunction;

/** Makes version 5 the active one, and records where its entries begin. */
final class ActiveVersionStep implements ConversionStep {
    private final IntToLongFunction oldVersion;

    ActiveVersionStep(OldTables oldTables) {
        oldVersion = oldTables.consumeColumn("group", "active_version");
    }

    @Override
    public void fillTables(State state) {
        if (oldVersion.applyAsLong(0) != Versions.V4) {
            throw new IllegalStateException("the state has version " + oldVersion.applyAsLong(0) + ", expected 4");
        }
        state.group.set(GroupTable.ACTIVE_VERSION, Versions.V5);
        state.group.set(GroupTable.LAST_UNINDEXED_ENTRY, state.group.get(GroupTable.APPLIED_INDEX));
    }
}
