package com.rakestone.simulation.invariant;

import com.rakestone.checker.history.Action;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.simulation.cluster.StrategyNode;
import java.util.IdentityHashMap;

/** Requests may pass each other, but an order is not acked after a cancel or replace that followed it was answered. */
final class RequestOrder implements Invariant {
    private final IdentityHashMap<TraceRow, Event> amendmentOutcomesByTarget = new IdentityHashMap<>();

    @Override
    public void onEvent(StrategyNode strategy, Event event) {
        TraceRow request = strategy.getLog().findRequest(event.clientOrderId).orElse(null);
        if (request == null || !event.isOutcome() || event.sequence == 0) {
            return;
        }
        Event amendmentOutcome = amendmentOutcomesByTarget.get(request);
        if (amendmentOutcome != null && request.action == Action.NEW && event.type == EventType.ACKED) {
            throw new AssertionError(
                    "OVERTAKEN_ORDER: " + strategy + " received " + event + " after " + amendmentOutcome);
        }
        strategy.getLog()
                .findRequest(request.origClientOrderId)
                .ifPresent(target -> amendmentOutcomesByTarget.put(target, event));
    }
}
