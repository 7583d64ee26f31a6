package com.rakestone.engine.upgrade;

import com.rakestone.engine.state.State;

/** Drops the columns that only version 1 or the loader of format 8 has read. */
final class ObsoleteColumnStep implements ConversionStep {
    ObsoleteColumnStep(OldTables oldTables) {
        oldTables.consumeColumn("group", "event_hash");
        oldTables.consumeColumn("group", "has_break");
        oldTables.consumeColumn("accounts", "name_hash");
        oldTables.consumeColumn("symbols", "name_hash");
        oldTables.consumeColumn("strategies", "has_unindexed_alias");
        oldTables.consumeColumn("orders_extension", "is_sell");
        oldTables.consumeColumn("orders_extension", "is_ioc");
    }

    @Override
    public void fillTables(State state) {}
}
