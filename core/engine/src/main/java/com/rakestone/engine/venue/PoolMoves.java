package com.rakestone.engine.venue;

import com.rakestone.engine.api.VenueQueue;
import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.order.OrderLifecycle;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.RequestTable;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;

/** Moves the orders that wait at a pool's member that cannot send them to the members that can. */
public final class PoolMoves {
    private final State state;
    private final OrderLifecycle lifecycle;

    public PoolMoves(EngineServices services) {
        state = services.state();
        lifecycle = services.lifecycle();
    }

    /** The requests of {@code sourceId} above {@code lastSentNumber} must be proven unsent. It scans them. */
    public void moveUnsentOrders(int sourceId, long lastSentNumber) {
        if (state.pools.isOpenMember(sourceId) || state.sessions.isSet(sourceId, SessionTable.IS_DETACHING)) {
            return;
        }
        int poolId = state.sessions.getInt(sourceId, SessionTable.POOL_ID);
        if (!state.pools.hasOpenMember(poolId)) {
            // During a takeover, each refused logon would scan its session's whole queue.
            return;
        }
        if (state.backlog.hasRequests(sourceId)) {
            if (state.pools.findOpenSession(poolId) == 0) {
                return;
            }
            state.backlog.numberSelectedRequests(sourceId, (kind, order, argument) -> true);
        }
        boolean hasMovedOrder = false;
        for (long number = state.requests.findNextNumber(sourceId, lastSentNumber);
                number != VenueQueue.NO_REQUEST;
                number = state.requests.findNextNumber(sourceId, number)) {
            int request = state.requests.findRow(sourceId, number);
            int order = state.requests.getInt(request, RequestTable.ORDER);
            boolean isNewOrder = state.requests.getInt(request, RequestTable.KIND) == RequestTable.NEW;
            if (!isNewOrder && !hasMovedOrder) {
                // A long outage leaves only cancels and replaces, and reading their orders would miss the cache.
                continue;
            }
            // A cancel in the backlog would stay behind, and its order ends unsent here.
            boolean mayMove = isNewOrder && (state.orders.isCancelable(order) || !state.backlog.hasRequests(sourceId));
            int targetId =
                    mayMove ? state.pools.findOpenSession(poolId) : state.orders.getInt(order, OrderTable.SESSION_ID);
            if (targetId != 0 && targetId != sourceId) {
                lifecycle.moveRequest(request, sourceId, targetId);
                hasMovedOrder = true;
            }
        }
    }
}
