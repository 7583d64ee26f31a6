package com.rakestone.engine;

import com.rakestone.protocol.Event;
import com.rakestone.protocol.EventHistory;

/** An output and an event history for benchmarks. Neither stores an event. */
class DiscardingOutput extends RecordingOutput implements EventHistory {
    @Override
    public void onEvent(int strategyId, Event event) {}

    @Override
    public void append(int strategyId, Event event, long fingerprint) {}

    @Override
    public long findOutcome(int strategyId, long clientOrderId, Event outcome) {
        return NOT_FOUND;
    }

    @Override
    public void startDay(int tradingDay) {}
}
