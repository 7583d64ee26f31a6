package com.rakestone.engine.order;

import com.rakestone.engine.allocation.Allocations;
import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.EngineOutput;
import com.rakestone.engine.risk.Exposure;
import com.rakestone.engine.risk.OpenNotionals;
import com.rakestone.engine.state.Alarms;
import com.rakestone.engine.state.EntryContext;
import com.rakestone.engine.state.State;
import com.rakestone.protocol.EventHistory;

/** The state and the services that every entry handler works with. */
public record EngineServices(
        State state,
        EntryContext context,
        EngineOutput output,
        Alarms alarms,
        Exposure exposure,
        EventPublisher events,
        OrderLifecycle lifecycle,
        RequestScheduler scheduler,
        Kills kills,
        BulkCancels bulkCancels,
        MassCancels massCancels,
        StateImages images,
        Allocations allocations) {
    public static EngineServices create(Capacities preallocation, EventHistory history, EngineOutput output) {
        State state = new State(preallocation);
        EntryContext context = new EntryContext();
        EventPublisher events = new EventPublisher(state.strategies, context, history, output);
        Alarms alarms = new Alarms(state, context, output, new SessionNotifier(state, events)::notifyBreak);
        StateImages images = new StateImages(state, output);
        Exposure exposure = new Exposure(
                state.accounts,
                state.positions,
                new OpenNotionals(state, alarms),
                state.limits,
                alarms,
                images::preservePosition);

        RequestScheduler scheduler = new RequestScheduler(state, context);
        OrderLifecycle lifecycle = new OrderLifecycle(state, exposure, events, images, scheduler);
        CancelPacing pacing = new CancelPacing(state.orders, state.sessions, state.backlog);
        Kills kills = new Kills(state.halts, state.orderScopes, state.group, lifecycle, pacing);
        return new EngineServices(
                state,
                context,
                output,
                alarms,
                exposure,
                events,
                lifecycle,
                scheduler,
                kills,
                new BulkCancels(
                        state.strategies,
                        state.group,
                        state.orders,
                        state.cancelableOrders,
                        context,
                        lifecycle,
                        pacing),
                new MassCancels(state, context, lifecycle, kills),
                images,
                new Allocations(state, context, exposure, alarms));
    }
}
