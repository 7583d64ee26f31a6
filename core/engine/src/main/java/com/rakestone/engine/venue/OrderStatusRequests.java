package com.rakestone.engine.venue;

import com.rakestone.engine.api.OutboundQueue.Phase;
import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.OutboundSlotTable;
import com.rakestone.engine.state.SequencedSessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.protocol.OutboundMessage;

/** Requests the status of an open order whose {@link CumulativeOffsets offset} is unknown, because a replace needs it. */
final class OrderStatusRequests {
    private final State state;
    private final SequencedSessionTable layers;
    private final Slots slots;

    OrderStatusRequests(EngineServices services, Slots slots) {
        this.slots = slots;
        state = services.state();
        layers = state.sequencedSessions;
    }

    /** Does nothing unless the order's CumQty is unknown and not yet requested. */
    void requestStatus(int order) {
        int sessionId = state.orders.getInt(order, OrderTable.SESSION_ID);
        if (!state.sentRequests.isCumulativeOffsetUnknown(order)
                || state.sentRequests.hasCurrentStatusRequest(order)
                || !state.orders.isCancelable(order)
                || layers.getPhase(sessionId) != Phase.OPEN
                || layers.get(sessionId, SequencedSessionTable.STATUS_FAILURE_DAY) == state.group.getTradingDay()
                || !slots.hasSlotForRepeat(sessionId)) {
            return;
        }
        state.sentRequests.recordStatusRequest(order);
        int row = slots.assignSlot(sessionId, OutboundMessage.Type.STATUS_REQUEST, state.orders.getCurrentId(order));
        state.outboundSlots.set(row, OutboundSlotTable.DETACHED_ORDER, order);
        state.outboundSlots.setFlag(row, OutboundSlotTable.NAMES_OPEN_ORDER, true);
        layers.set(
                sessionId,
                SequencedSessionTable.STATUS_END_SLOT,
                layers.get(sessionId, SequencedSessionTable.NEXT_SLOT));
        slots.sendTestRequest(sessionId);
    }

    /** Returns whether the order's replace must wait, which it does until the answer or the following Heartbeat. */
    boolean pollPendingStatus(int sessionId, int order) {
        state.sentRequests.trackEarlierFills(order);
        if (!state.sentRequests.isCumulativeOffsetUnknown(order)
                || layers.isSet(sessionId, SequencedSessionTable.HAS_SEARCH_BACKLOG)) {
            return false;
        }
        requestStatus(order);
        return hasUnconfirmedRequest(sessionId);
    }

    /** A request that has crossed a replace names the superseded ID, so the order's next replace needs another. */
    void recordReplace(int order) {
        if (state.sentRequests.isCumulativeOffsetUnknown(order)
                && hasUnconfirmedRequest(state.orders.getInt(order, OrderTable.SESSION_ID))) {
            state.sentRequests.markStatusRequestStale(order);
        }
    }

    /** The venue may have logged out at a status request, so it gets no further one on this trading day. */
    void recordEndOfConnection(int sessionId) {
        if (hasUnconfirmedRequest(sessionId)) {
            layers.set(sessionId, SequencedSessionTable.STATUS_FAILURE_DAY, state.group.getTradingDay());
        }
        layers.set(sessionId, SequencedSessionTable.STATUS_END_SLOT, 0);
    }

    private boolean hasUnconfirmedRequest(int sessionId) {
        return layers.get(sessionId, SequencedSessionTable.STATUS_END_SLOT)
                > layers.get(sessionId, SequencedSessionTable.CONFIRMED_SLOT);
    }
}
