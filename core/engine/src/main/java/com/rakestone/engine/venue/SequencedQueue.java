package com.rakestone.engine.venue;

import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.api.OutboundQueue;
import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.OutboundSlotTable;
import com.rakestone.engine.state.RequestTable;
import com.rakestone.engine.state.SequencedSessionTable;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.OutboundMessage;
import com.rakestone.protocol.RequestRecord;

/** Reads one sequenced session's connection and slots from the tables. */
public final class SequencedQueue implements OutboundQueue {
    private final State state;
    private final SequencedSessionTable layers;
    private final OutboundSlotTable slots;
    private final SessionQueue requests;
    private final HeldExecutions heldExecutions;
    private final int sessionId;

    public SequencedQueue(EngineServices services, int sessionId) {
        this.sessionId = sessionId;
        state = services.state();
        layers = state.sequencedSessions;
        slots = state.outboundSlots;
        requests = new SessionQueue(services, sessionId);
        heldExecutions = new HeldExecutions(state);
    }

    @Override
    public boolean mayConnect() {
        return state.sessions.isSequenced(sessionId)
                ? !layers.isSet(sessionId, SequencedSessionTable.HAS_NUMBERING_BREAK)
                        && !isStandingBy()
                        && !isInputPaused()
                : state.sessions.mayBecomeSequenced(sessionId);
    }

    @Override
    public boolean isInputPaused() {
        return state.sessions.isSequenced(sessionId) && heldExecutions.isInputPaused(sessionId);
    }

    @Override
    public boolean isStandingBy() {
        return state.sessions.isSequenced(sessionId) && layers.isSet(sessionId, SequencedSessionTable.IS_STANDING_BY);
    }

    @Override
    public boolean isDownDuringDay() {
        return state.sessions.isSequenced(sessionId)
                && state.sessions.isSet(sessionId, SessionTable.IS_DOWN)
                && !state.sessions.isRetired(sessionId)
                && (state.group.isSet(GroupTable.IS_DAY_OPEN)
                        || state.sessions.isSet(sessionId, SessionTable.IS_CLOSING));
    }

    @Override
    public boolean isLatestConnection(long epoch, long logonNumber) {
        return state.sessions.isSequenced(sessionId)
                && layers.get(sessionId, SequencedSessionTable.CONNECTION_EPOCH) == epoch
                && layers.get(sessionId, SequencedSessionTable.LOGON_NUMBER) == logonNumber;
    }

    @Override
    public Phase getPhase() {
        return layers.getPhase(sessionId);
    }

    @Override
    public int getNumberingDay() {
        return layers.getInt(sessionId, SequencedSessionTable.NUMBERING_DAY);
    }

    @Override
    public long getVenueResetCount() {
        return layers.get(sessionId, SequencedSessionTable.VENUE_RESET_COUNT);
    }

    @Override
    public long getNextInboundNumber() {
        return layers.get(sessionId, SequencedSessionTable.NEXT_INBOUND_NUMBER);
    }

    @Override
    public long getLogonSlot() {
        return layers.get(sessionId, SequencedSessionTable.LOGON_SLOT);
    }

    @Override
    public long getNextSlot() {
        return layers.get(sessionId, SequencedSessionTable.NEXT_SLOT);
    }

    @Override
    public long getConfirmedSlot() {
        return layers.get(sessionId, SequencedSessionTable.CONFIRMED_SLOT);
    }

    @Override
    public long getResendCount() {
        return layers.get(sessionId, SequencedSessionTable.RESEND_COUNT);
    }

    @Override
    public long getResendBeginSlot() {
        return layers.get(sessionId, SequencedSessionTable.RESEND_BEGIN_SLOT);
    }

    @Override
    public long getResendEndSlot() {
        return layers.get(sessionId, SequencedSessionTable.RESEND_END_SLOT);
    }

    @Override
    public void copySlot(long slot, boolean isResent, OutboundMessage target) {
        int row = slots.findRow(sessionId, slot);
        long number = slots.get(row, OutboundSlotTable.REQUEST_NUMBER);
        int request = number == 0 ? NO_ROW : state.requests.findRow(sessionId, number);
        int detachedOrder = slots.getInt(row, OutboundSlotTable.DETACHED_ORDER);
        boolean isSkipped = detachedOrder == NO_ROW
                ? request == NO_ROW && (isResent || number != 0)
                : !state.detachedOrders.hasSlot(detachedOrder, sessionId, slot);
        target.reset(
                isSkipped ? OutboundMessage.Type.GAP_FILL : slots.getType(row),
                slot,
                slots.get(row, OutboundSlotTable.ARGUMENT),
                slots.get(row, OutboundSlotTable.WALL_CLOCK_NS),
                isResent);
        target.setResetCount(layers.get(sessionId, SequencedSessionTable.INTRADAY_RESET_COUNT));
        if (detachedOrder != NO_ROW && !isSkipped) {
            state.detachedOrders.copyCancel(detachedOrder, target.getWords(), target.getOffset());
        }
        if (request == NO_ROW) {
            return;
        }
        requests.copyRequest(number, target.getWords(), target.getOffset());
        if (target.getType() == OutboundMessage.Type.REPLACE || target.getType() == OutboundMessage.Type.CANCEL) {
            copyInstructions(request, target.getWords(), target.getOffset());
        }
        if (target.getType() == OutboundMessage.Type.REPLACE) {
            omitBustedQuantity(request, target.getWords(), target.getOffset());
        }
        if (slots.isSet(row, OutboundSlotTable.IS_RETRY)) {
            RequestRecord.clearClientOrderId(target.getWords(), target.getOffset());
        }
        if (isResent && !mayResend(request, slot, target.getType())) {
            RequestRecord.markWithheld(target.getWords(), target.getOffset());
        }
    }

    /** A replace restates the whole order, so the venue would drop an instruction that it omits. A cancel has the order's header tags. */
    private void copyInstructions(int request, long[] words, int offset) {
        if (OrderTerms.hasInstructions(RequestRecord.getAttributes(words, offset))) {
            state.orders.instructions.copyInstructions(
                    state.requests.getInt(request, RequestTable.ORDER),
                    words,
                    RequestRecord.getInstructionsOffset(words, offset));
        }
    }

    /** An order's quantity counts its busted fills, but the venue works OrderQty minus a CumQty that may omit them. */
    private void omitBustedQuantity(int request, long[] words, int offset) {
        long bustedQuantity =
                state.sentRequests.getUncountedQuantity(state.requests.getInt(request, RequestTable.ORDER));
        RequestRecord.putTerms(
                words,
                offset,
                Math.max(1, RequestRecord.getQuantity(words, offset) - bustedQuantity),
                RequestRecord.getPrice(words, offset),
                RequestRecord.getAttributes(words, offset));
    }

    private boolean mayResend(int request, long slot, OutboundMessage.Type type) {
        return type == OutboundMessage.Type.CANCEL
                || (slot >= layers.get(sessionId, SequencedSessionTable.FIRST_RESENDABLE_SLOT)
                        && (type != OutboundMessage.Type.NEW_ORDER || !isCanceled(request)));
    }

    private boolean isCanceled(int request) {
        return !state.orders.isCancelable(state.requests.getInt(request, RequestTable.ORDER));
    }
}
