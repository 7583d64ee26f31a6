package com.rakestone.engine.order;

import static com.rakestone.engine.table.Hashes.combineHash;

import com.rakestone.engine.api.EngineOutput;
import com.rakestone.engine.state.EntryContext;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.state.StrategyTable;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.EventHistory;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;

/** Sequences strategy events, stores them in the history and emits them. */
public final class EventPublisher {
    private final State state;
    private final EntryContext context;
    private final EventHistory history;
    private final EngineOutput output;

    /** One instance per type code, so that {@link Event#reset} rarely stores a reference. */
    private final Event[] reusedEvents = new Event[1 << Byte.SIZE];

    EventPublisher(State state, EntryContext context, EventHistory history, EngineOutput output) {
        this.state = state;
        this.context = context;
        this.history = history;
        this.output = output;
        for (EventType type : EventType.values()) {
            reusedEvents[type.value()] = new Event();
        }
    }

    public EventHistory getHistory() {
        return history;
    }

    /** Returns an event to fill in and publish. It is valid until the next call. */
    public Event prepareEvent(EventType type, long clientOrderId, Reason reason) {
        return reusedEvents[type.value()].reset(type, clientOrderId, reason);
    }

    public void publishEvent(int strategyId, Event event) {
        publishEvent(strategyId, event, EventHistory.NOT_FOUND);
    }

    /** {@code fingerprint} identifies the request of an outcome. */
    public void publishEvent(int strategyId, Event event, long fingerprint) {
        stampEvent(event);
        event.sequence = state.strategies.add(strategyId, StrategyTable.LAST_SEQUENCE, 1);
        history.append(strategyId, event, fingerprint);
        emitEvent(strategyId, event);
    }

    /** Answers a request that gets no outcome of its own. */
    public void publishUnsequenced(int strategyId, Event event) {
        stampEvent(event);
        emitEvent(strategyId, event);
    }

    /** Answers a retry. The outcome keeps its original journal index and time. */
    public void repeatOutcome(int strategyId, Event outcome) {
        outcome.sequence = 0;
        emitEvent(strategyId, outcome);
    }

    private void stampEvent(Event event) {
        event.journalIndex = context.index;
        event.journalTimeNs = context.journalTimeNs;
    }

    private void emitEvent(int strategyId, Event event) {
        state.group.set(
                GroupTable.EVENT_HASH,
                combineHash(state.group.get(GroupTable.EVENT_HASH), hashEvent(strategyId, event)));
        output.onEvent(strategyId, event);
    }

    private static long hashEvent(int strategyId, Event event) {
        long codes = ((long) strategyId << 32)
                | ((long) event.venueId << 16)
                | ((long) event.type.value() << 8)
                | event.reason.value();
        // Independent products with odd factors: a change of any one field changes the sum.
        long identity = codes * 0x2545F491 + event.clientOrderId * 0x4F6CDD1D + event.journalIndex * 0x6C8E9CF5;
        long execution = event.quantity * 0x5851F42D + event.price * 0x4C957F2D + event.executionId * 0x27BB2EE7;
        long denial =
                event.limitAmount * 0x369DEA0F + event.usedAmount * 0x31848BAB + event.requestedAmount * 0x7FEB352D;
        return identity + Long.rotateLeft(execution, 21) + Long.rotateLeft(denial, 42);
    }
}
