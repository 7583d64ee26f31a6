package com.rakestone.audit.replay;

import com.rakestone.protocol.Event;
import com.rakestone.protocol.EventHistory;
import java.util.function.BooleanSupplier;

/** Stores events only while version 1, which looks up their IDs, is active. So a later replay can start within a day. */
record ReplayHistory(EventHistory store, BooleanSupplier isNeeded, Runnable dayListener) implements EventHistory {
    @Override
    public void append(int strategyId, Event event, long fingerprint) {
        if (isNeeded.getAsBoolean()) {
            store.append(strategyId, event, fingerprint);
        }
    }

    @Override
    public long findOutcome(int strategyId, long clientOrderId, Event outcome) {
        return store.findOutcome(strategyId, clientOrderId, outcome);
    }

    @Override
    public void startDay(int tradingDay) {
        store.startDay(tradingDay);
        dayListener.run();
    }
}
