package com.rakestone.engine.upgrade;

import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.State;

/** Drops what version 4 has recorded to infer a restore's trading day. The day that it has opened stays open. */
final class RestoreStep implements ConversionStep {
    RestoreStep(OldTables oldTables) {
        oldTables.consumeTable("lost_ids");
        oldTables.consumeTable("replayed_days");
        oldTables.consumeTable("former_notionals");
        oldTables.dropColumn("sessions", "replayed_day");
        oldTables.dropColumn("dates", "has_lost_close");
        oldTables.dropColumn("recovered_fills", "day_change");
        oldTables.dropColumn("recovered_fills", "is_position_replaced");
    }

    @Override
    public void fillTables(State state) {
        if (state.group.isSet(GroupTable.IS_RESTORE_UNCONFIRMED)) {
            state.importableDays.addId(state.group.getTradingDay());
            int previousDay = state.group.getInt(GroupTable.PREVIOUS_TRADING_DAY);
            if (previousDay != 0 && !state.isEndedInBackup(previousDay)) {
                state.importableDays.addId(previousDay);
            }
        }
    }
}
