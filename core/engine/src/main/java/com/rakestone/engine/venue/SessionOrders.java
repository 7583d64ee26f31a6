package com.rakestone.engine.venue;

import com.rakestone.engine.api.VenueQueue;
import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.order.EventPublisher;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.HaltScope;
import com.rakestone.protocol.sbe.Reason;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Operations on all orders and requests of one session. */
public final class SessionOrders {
    private final EngineServices services;
    private final State state;

    public SessionOrders(EngineServices services) {
        this.services = services;
        state = services.state();
    }

    /** Removes the oldest unanswered requests below {@code endNumber}, at most {@code maxCount}. */
    public void retireRequests(int sessionId, long endNumber, int maxCount) {
        for (int count = 0; count < maxCount; count++) {
            long number = state.requests.findNextNumber(sessionId, 0);
            if (number == VenueQueue.NO_REQUEST || number >= endNumber) {
                return;
            }
            int request = state.requests.findRow(sessionId, number);
            if (state.sessions.isSet(sessionId, SessionTable.IS_DETACHING)) {
                new DetachedOutcomes(services).recordRequest(sessionId, number, request);
            }
            services.lifecycle().retireRequest(request);
        }
    }

    /** Passes at most {@code maxCount} open orders to {@code finisher}, in row order, and returns their number. */
    public int finishOrders(int sessionId, int maxCount, IntConsumer finisher) {
        int venueId = state.sessions.getInt(sessionId, SessionTable.VENUE_ID);
        int[] orders = state.orderScopes.findOpenOrders(HaltScope.VENUE, venueId).stream()
                .filter(order -> state.orders.getInt(order, OrderTable.SESSION_ID) == sessionId)
                .limit(maxCount)
                .toArray();
        IntStream.of(orders).forEach(finisher);
        return orders.length;
    }

    /** Ends the day of a closing session. The last one tells the strategies, unless the day has been reopened. */
    public void finishClosing(int sessionId) {
        boolean isDayClosing =
                state.sessions.isSet(sessionId, SessionTable.IS_CLOSING) && !state.group.isSet(GroupTable.IS_DAY_OPEN);
        state.sessions.setFlag(sessionId, SessionTable.IS_CLOSING, false);
        if (!state.sessions.isAnyClosing() && isDayClosing) {
            EventPublisher events = services.events();
            state.strategies
                    .streamIds()
                    .forEach(strategyId ->
                            events.publishEvent(strategyId, events.prepareEvent(EventType.DAY_CLOSED, 0, Reason.NONE)));
        }
    }
}
