package com.rakestone.checker.history;

import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.EventType;

/** Identifies a fill or bust that {@code executions import} has booked, and so may precede its session's earlier reports. */
public record ImportedEvent(int strategyId, EventType type, long clientOrderId, long executionId) {
    public static ImportedEvent fromEvent(int strategyId, Event event) {
        return new ImportedEvent(strategyId, event.type, event.clientOrderId, event.executionId);
    }
}
