package com.rakestone.legacy.v4.engine.order;

import com.rakestone.legacy.v4.engine.allocation.Allocations;
import com.rakestone.legacy.v4.engine.api.Capacities;
import com.rakestone.legacy.v4.engine.api.EngineOutput;
import com.rakestone.legacy.v4.engine.risk.Exposure;
import com.rakestone.legacy.v4.engine.risk.OpenNotionals;
import com.rakestone.legacy.v4.engine.state.Alarms;
import com.rakestone.legacy.v4.engine.state.EntryContext;
import com.rakestone.legacy.v4.engine.state.State;
import com.rakestone.legacy.v4.protocol.EventHistory;

/** The state and the services that every entry handler works with. */
public record EngineServices(
        State state,
        EntryContext context,
        EngineOutput output,
        Alarms alarms,
        Exposure exposure,
        EventPublisher events,
        OrderLifecycle lifecycle,
        Kills kills,
        BulkCancels bulkCancels,
        Allocations allocations) {
    public static EngineServices create(Capacities preallocation, EventHistory history, EngineOutput output) {
        State state = new State(preallocation);
        EntryContext context = new EntryContext();
        EventPublisher events = new EventPublisher(state.strategies, state.group, context, history, output);
        Alarms alarms = new Alarms(state, context, output, new SessionNotifier(state, events)::notifyBreak);
        Exposure exposure = new Exposure(
                state.group,
                state.accounts,
                state.positions,
                new OpenNotionals(state, alarms),
                state.limits,
                alarms);

        OrderLifecycle lifecycle = new OrderLifecycle(state, exposure, events);
        CancelPacing pacing = new CancelPacing(state.group, state.orders, state.sessions);
        return new EngineServices(
                state,
                context,
                output,
                alarms,
                exposure,
                events,
                lifecycle,
                new Kills(state.halts, state.orderScopes, state.group, lifecycle, pacing),
                new BulkCancels(
                        state.strategies,
                        state.group,
                        state.orders,
                        state.cancelableOrders,
                        context,
                        lifecycle,
                        pacing),
                new Allocations(state, context, exposure, alarms));
    }
}
