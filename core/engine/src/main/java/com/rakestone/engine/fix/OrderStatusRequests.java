package com.rakestone.engine.fix;

import com.rakestone.engine.api.OutboundQueue.Phase;
import com.rakestone.engine.api.VenueQueue;
import com.rakestone.engine.state.EntryContext;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.RequestTable;
import com.rakestone.engine.state.State;
import com.rakestone.protocol.OutboundMessage;
import org.agrona.collections.IntHashSet;

/** Requests the status of an open order whose {@link CumulativeOffsets offset} is unknown, because a replace needs it. */
final class OrderStatusRequests {
    private final FixServices fix;
    private final State state;
    private final EntryContext context;
    private final SequencedSessionTable layers;
    private final Slots slots;

    OrderStatusRequests(FixServices fix, Slots slots) {
        this.fix = fix;
        this.slots = slots;
        state = fix.state;
        context = fix.services.context();
        layers = fix.sequencedSessions;
    }

    /** Does nothing unless the order's CumQty is unknown and not yet requested. */
    void requestStatus(int order) {
        int sessionId = state.orders.getInt(order, OrderTable.SESSION_ID);
        if (tryAssignSlot(sessionId, order)) {
            sendTestRequest(sessionId);
        }
    }

    /** Requests the status of an order with a bust, even if its CumQty is known. Returns false if it cannot now. */
    boolean tryRequestLeavesQuantity(int sessionId, int order) {
        boolean isAssigned = tryAssignAnySlot(sessionId, order);
        if (isAssigned) {
            sendTestRequest(sessionId);
        }
        return isAssigned;
    }

    /** Returns whether the replace with {@code number} must wait, which it does until the answer or the following Heartbeat. */
    boolean pollPendingStatus(int sessionId, long number, int order) {
        if (!needsStatus(order) || layers.isSet(sessionId, SequencedSessionTable.HAS_SEARCH_BACKLOG)) {
            return false;
        }
        if (number > layers.get(sessionId, SequencedSessionTable.LAST_STATUS_NUMBER)) {
            requestQueuedStatuses(sessionId, number);
        }
        requestStatus(order);
        return hasUnconfirmedRequest(sessionId);
    }

    /** The queued replaces share one round trip. Each repeats an earlier request that has proven nothing. */
    private void requestQueuedStatuses(int sessionId, long firstNumber) {
        IntHashSet requestedOrders = new IntHashSet();
        int latestRow =
                fix.outboundSlots.findRow(sessionId, layers.get(sessionId, SequencedSessionTable.STATUS_END_SLOT) - 1);
        requestedOrders.add(fix.outboundSlots.getInt(latestRow, OutboundSlotTable.DETACHED_ORDER));
        boolean hasNewSlot = false;
        for (long number = firstNumber;
                number != VenueQueue.NO_REQUEST && slots.hasSlotForRepeat(sessionId);
                number = state.requests.findNextNumber(sessionId, number)) {
            layers.set(sessionId, SequencedSessionTable.LAST_STATUS_NUMBER, number);
            int request = state.requests.findRow(sessionId, number);
            int order = state.requests.getInt(request, RequestTable.ORDER);
            if (state.requests.getInt(request, RequestTable.KIND) == RequestTable.REPLACE
                    && needsStatus(order)
                    && requestedOrders.add(order)) {
                fix.fillAdjustments.markStatusRequestStale(order);
                hasNewSlot |= tryAssignSlot(sessionId, order);
            }
        }
        if (hasNewSlot) {
            sendTestRequest(sessionId);
        }
    }

    private boolean needsStatus(int order) {
        fix.fillAdjustments.trackEarlierFills(order);
        return fix.fillAdjustments.isCumulativeOffsetUnknown(order);
    }

    private boolean tryAssignSlot(int sessionId, int order) {
        return fix.fillAdjustments.isCumulativeOffsetUnknown(order)
                && !fix.fillAdjustments.hasCurrentStatusRequest(order)
                && tryAssignAnySlot(sessionId, order);
    }

    private boolean tryAssignAnySlot(int sessionId, int order) {
        if (!state.orders.isCancelable(order)
                || layers.getPhase(sessionId) != Phase.OPEN
                || layers.get(sessionId, SequencedSessionTable.STATUS_FAILURE_DAY) == state.group.getTradingDay()
                || !slots.hasSlotForRepeat(sessionId)) {
            return false;
        }
        fix.fillAdjustments.recordStatusRequest(order);
        int row = slots.assignSlot(sessionId, OutboundMessage.Type.STATUS_REQUEST, state.orders.getCurrentId(order));
        fix.outboundSlots.set(row, OutboundSlotTable.DETACHED_ORDER, order);
        fix.outboundSlots.setFlag(row, OutboundSlotTable.NAMES_OPEN_ORDER, true);
        return true;
    }

    private void sendTestRequest(int sessionId) {
        layers.set(
                sessionId,
                SequencedSessionTable.STATUS_END_SLOT,
                layers.get(sessionId, SequencedSessionTable.NEXT_SLOT));
        slots.sendTestRequest(sessionId);
    }

    /** A request that has crossed a replace names the superseded ID, so the order's next replace needs another. */
    void recordReplace(int order) {
        if (fix.fillAdjustments.isCumulativeOffsetUnknown(order)
                && hasUnconfirmedRequest(state.orders.getInt(order, OrderTable.SESSION_ID))) {
            fix.fillAdjustments.markStatusRequestStale(order);
        }
    }

    /** Unless a takeover has ended the connection, the venue may have logged out at a status request, so it gets no further one today. */
    void recordEndOfConnection(int sessionId) {
        if (hasUnconfirmedRequest(sessionId)
                && layers.get(sessionId, SequencedSessionTable.CONNECTION_EPOCH) == context.epoch) {
            layers.set(sessionId, SequencedSessionTable.STATUS_FAILURE_DAY, state.group.getTradingDay());
        }
        layers.set(sessionId, SequencedSessionTable.STATUS_END_SLOT, 0);
        layers.set(sessionId, SequencedSessionTable.LAST_STATUS_NUMBER, 0);
    }

    private boolean hasUnconfirmedRequest(int sessionId) {
        return layers.get(sessionId, SequencedSessionTable.STATUS_END_SLOT)
                > layers.get(sessionId, SequencedSessionTable.CONFIRMED_SLOT);
    }
}
