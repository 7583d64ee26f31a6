package com.rakestone.engine.upgrade;

import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import java.util.function.IntToLongFunction;

/** Makes each spare session a standby in the pool of its main session. It follows the steps that fill the orders. */
final class SessionPoolStep implements ConversionStep {
    private final IntToLongFunction mainSessionIds;

    SessionPoolStep(OldTables oldTables) {
        mainSessionIds = oldTables.consumeColumn("sessions", "main_session_id");
        oldTables.consumeColumn("sessions", "spare_session_id");
        oldTables.consumeColumn("sessions", "spare_order_count");
        oldTables.consumeColumn("sequenced_sessions", "last_move_check_number");
    }

    @Override
    public void fillTables(State state) {
        SessionTable sessions = state.sessions;
        sessions.streamIds().forEach(sessionId -> {
            int mainId = (int) mainSessionIds.applyAsLong(sessionId);
            if (sessions.isConfigured(mainId) && !sessions.isRetired(mainId)) {
                sessions.set(mainId, SessionTable.POOL_ID, mainId);
                sessions.set(sessionId, SessionTable.POOL_ID, mainId);
                sessions.setFlag(sessionId, SessionTable.IS_STANDBY, true);
            }
        });
        state.pools.rebuildPools();
        for (int order = 1; order < state.orders.getRowLimit(); order++) {
            if (state.orders.isSet(order, OrderTable.IS_OPEN)) {
                sessions.add(state.orders.getInt(order, OrderTable.SESSION_ID), SessionTable.OPEN_ORDER_COUNT, 1);
            }
        }
    }
}
