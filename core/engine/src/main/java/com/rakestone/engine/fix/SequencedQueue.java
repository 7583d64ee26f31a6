package com.rakestone.engine.fix;

import static com.rakestone.engine.state.Strides.REQUESTS;
import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.api.OutboundQueue;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.RequestTable;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.venue.SessionQueue;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.OutboundMessage;
import com.rakestone.protocol.RequestRecord;
import com.rakestone.protocol.SlotRecord;

/** Reads one sequenced session's connection and slots from the tables. */
final class SequencedQueue implements OutboundQueue {
    private final FixServices fix;
    private final State state;
    private final SequencedSessionTable layers;
    private final OutboundSlotTable slots;
    private final ImpliedRequests implied;
    private final SessionQueue requests;
    private final HeldExecutions heldExecutions;
    private final int sessionId;

    SequencedQueue(FixServices fix, int sessionId) {
        this.fix = fix;
        this.sessionId = sessionId;
        state = fix.state;
        layers = fix.sequencedSessions;
        slots = fix.outboundSlots;
        implied = fix.sentRequests.implied;
        requests = new SessionQueue(fix.services, sessionId);
        heldExecutions = new HeldExecutions(fix);
    }

    @Override
    public boolean mayConnect() {
        return fix.isFixSession(sessionId)
                ? !layers.isSet(sessionId, SequencedSessionTable.HAS_NUMBERING_BREAK)
                        && !isStandingBy()
                        && !(layers.isSet(sessionId, SequencedSessionTable.IS_DROP_COPY) && fix.dropCopies.hasBacklog())
                        && !heldExecutions.isFull(sessionId)
                : state.sessions.mayGetLayer(sessionId);
    }

    @Override
    public boolean isInputPaused() {
        return fix.isFixSession(sessionId) && heldExecutions.isInputPaused(sessionId);
    }

    @Override
    public boolean hasUnansweredCancel() {
        return state.sessions.isSet(sessionId, SessionTable.UNANSWERED_CANCEL_COUNT);
    }

    @Override
    public boolean isStandingBy() {
        return fix.isFixSession(sessionId) && layers.isSet(sessionId, SequencedSessionTable.IS_STANDING_BY);
    }

    @Override
    public boolean isDownDuringDay() {
        return state.sessions.hasLayer(sessionId)
                && state.sessions.isSet(sessionId, SessionTable.IS_DOWN)
                && !state.sessions.isRetired(sessionId)
                && !state.sessions.isSet(sessionId, SessionTable.IS_VENUE_CLOSED)
                && (state.group.isSet(GroupTable.IS_DAY_OPEN)
                        || state.sessions.isSet(sessionId, SessionTable.IS_CLOSING));
    }

    @Override
    public boolean isLatestConnection(long epoch, long logonNumber) {
        return fix.isFixSession(sessionId)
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
    public long getRecentBurstCount() {
        return fix.services.context().journalTimeNs < layers.get(sessionId, SequencedSessionTable.BURST_END_TIME_NS)
                ? layers.get(sessionId, SequencedSessionTable.BURST_COUNT)
                : 0;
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
    public long getResendLimitSlot() {
        long limitSlot = fix.resendRanges.getValue(sessionId, ResendRangeTable.LIMIT_SLOT);
        return limitSlot == 0 ? getResendEndSlot() : Math.min(limitSlot, getResendEndSlot());
    }

    @Override
    public void copySlot(long slot, boolean isResent, OutboundMessage target) {
        int request = implied.findBySlot(sessionId, slot);
        if (request == NO_ROW) {
            copyStoredSlot(slot, isResent, target);
            return;
        }
        long[] words = state.requests.getWords();
        target.reset(
                OutboundMessage.Type.ofRequestKind(RequestTable.KIND.getInt(words, REQUESTS.getOffset(request))),
                slot,
                state.orders.getCurrentId(RequestTable.ORDER.getInt(words, REQUESTS.getOffset(request))),
                implied.getWallClockNs(sessionId, request),
                isResent);
        target.setResetCount(layers.get(sessionId, SequencedSessionTable.INTRADAY_RESET_COUNT));
        copyRequest(request, slot, isResent, target);
    }

    @Override
    public int copySlotRecords(long firstSlot, int maxCount, long[] words) {
        long[] layerWords = layers.getWords();
        long layer = layers.getOffset(sessionId);
        if (firstSlot <= SequencedSessionTable.CONFIRMED_SLOT.get(layerWords, layer)) {
            return 0;
        }
        long firstNumber = firstSlot - SequencedSessionTable.IMPLIED_SLOT_OFFSET.get(layerWords, layer);
        RequestTable table = state.requests;
        OrderTable orders = state.orders;
        for (int index = 0; index < maxCount; index++) {
            int request = table.locateRow(sessionId, firstNumber + index);
            long[] requestWords = table.getWords();
            long layerData = RequestTable.LAYER_DATA.get(requestWords, REQUESTS.getOffset(request));
            int order = RequestTable.ORDER.getInt(requestWords, REQUESTS.getOffset(request));
            if (!ImpliedRequests.isImplied(layerData)
                    || OrderTerms.hasInstructions(orders.getAttributes(order))
                    || (RequestTable.KIND.get(requestWords, REQUESTS.getOffset(request)) != RequestTable.NEW
                            && (SequencedSessionTable.SENDS_ORDER_IDS.isSet(layerWords, layer)
                                    || orders.getFilledQuantity(order) > 0))) {
                return index;
            }
            int offset = index * SlotRecord.WORD_COUNT;
            SlotRecord.putSlot(
                    words,
                    offset,
                    firstSlot + index,
                    orders.getCurrentId(order),
                    ImpliedRequests.getWallClockNs(layerWords, layer, layerData),
                    SequencedSessionTable.INTRADAY_RESET_COUNT.get(layerWords, layer));
            requests.copyRow(request, firstNumber + index, words, offset);
        }
        return maxCount;
    }

    private void copyStoredSlot(long slot, boolean isResent, OutboundMessage target) {
        int row = slots.findRow(sessionId, slot);
        long number = slots.get(row, OutboundSlotTable.REQUEST_NUMBER);
        int request = number == 0 ? NO_ROW : state.requests.findRow(sessionId, number);
        int detachedOrder = slots.getInt(row, OutboundSlotTable.DETACHED_ORDER);
        boolean isSkipped = detachedOrder == NO_ROW
                ? request == NO_ROW && (isResent || number != 0)
                : !isCurrentOrderSlot(row, slot);
        target.reset(
                isSkipped ? OutboundMessage.Type.GAP_FILL : slots.getType(row),
                slot,
                isSkipped && slots.getType(row) != OutboundMessage.Type.GAP_FILL
                        ? 0
                        : slots.get(row, OutboundSlotTable.ARGUMENT),
                slots.get(row, OutboundSlotTable.WALL_CLOCK_NS),
                isResent);
        target.setResetCount(layers.get(sessionId, SequencedSessionTable.INTRADAY_RESET_COUNT));
        if (detachedOrder != NO_ROW && !isSkipped) {
            if (slots.isSet(row, OutboundSlotTable.NAMES_OPEN_ORDER)) {
                copyStatusRequest(detachedOrder, target.getWords(), target.getOffset());
                fix.venueOrderIds.copyOpenId(detachedOrder, target);
            } else {
                state.detachedOrders.copyCancel(detachedOrder, target.getWords(), target.getOffset());
                fix.venueOrderIds.copyDetachedId(detachedOrder, target);
            }
        }
        if (target.getType() == OutboundMessage.Type.MASS_CANCEL) {
            RequestRecord.putIds(target.getWords(), target.getOffset(), 0, 0, 0, state.group.getTradingDay());
        }
        if (request == NO_ROW) {
            return;
        }
        copyRequest(request, slot, isResent, target);
        if (slots.isSet(row, OutboundSlotTable.IS_RETRY)) {
            RequestRecord.clearClientOrderId(target.getWords(), target.getOffset());
        }
    }

    private void copyRequest(int request, long slot, boolean isResent, OutboundMessage target) {
        requests.copyRow(request, state.requests.getNumber(request), target.getWords(), target.getOffset());
        if (target.getType() == OutboundMessage.Type.REPLACE || target.getType() == OutboundMessage.Type.CANCEL) {
            int order = state.requests.getInt(request, RequestTable.ORDER);
            copyInstructions(order, target.getWords(), target.getOffset());
            fix.venueOrderIds.copyOpenId(order, target);
            if (state.orders.getFilledQuantity(order) > 0) {
                putOrderQuantity(order, target);
            }
        }
        if (OrderTerms.hasInstructions(RequestRecord.getAttributes(target.getWords(), target.getOffset()))) {
            copyExtraFields(state.requests.getInt(request, RequestTable.ORDER), target);
        }
        if (isResent && !mayResend(request, slot, target.getType())) {
            RequestRecord.markWithheld(target.getWords(), target.getOffset());
        }
    }

    /** A cancel has none, so that it is the same once its order's row is gone. */
    private void copyExtraFields(int order, OutboundMessage target) {
        if (target.getType() != OutboundMessage.Type.CANCEL && state.orders.extraFields.hasFields(order)) {
            state.orders.extraFields.copyFields(order, target.claimExtraFields());
        }
    }

    /** A replace restates the whole order, so the venue would drop an instruction that it omits. A cancel has the order's header tags. */
    private void copyInstructions(int order, long[] words, int offset) {
        if (OrderTerms.hasInstructions(RequestRecord.getAttributes(words, offset))) {
            state.orders.instructions.copyInstructions(
                    order, words, RequestRecord.getInstructionsOffset(words, offset));
        }
    }

    /** After a bust or a correction, OrderQty differs from the strategy's quantity. */
    private void putOrderQuantity(int order, OutboundMessage target) {
        long[] words = target.getWords();
        int offset = target.getOffset();
        long quantity = target.getType() == OutboundMessage.Type.CANCEL
                ? fix.fillAdjustments.getVenueQuantity(order)
                : fix.fillAdjustments.computeOrderQuantity(order, RequestRecord.getQuantity(words, offset));
        if (quantity == 0 && target.getType() == OutboundMessage.Type.REPLACE) {
            // A bust or a correction has followed the assignment of its slot.
            RequestRecord.markWithheld(words, offset);
            return;
        }
        RequestRecord.putTerms(
                words,
                offset,
                quantity,
                RequestRecord.getPrice(words, offset),
                RequestRecord.getAttributes(words, offset));
    }

    /** For a row with DETACHED_ORDER. The venue may have ended an earlier connection because of its status request. */
    private boolean isCurrentOrderSlot(int row, long slot) {
        int order = slots.getInt(row, OutboundSlotTable.DETACHED_ORDER);
        if (slots.getType(row) == OutboundMessage.Type.STATUS_REQUEST && slot < getLogonSlot()) {
            return false;
        }
        if (!slots.isSet(row, OutboundSlotTable.NAMES_OPEN_ORDER)) {
            return state.detachedOrders.hasSlot(order, sessionId, slot);
        }
        return state.orders.isSet(order, OrderTable.IS_OPEN)
                && state.orders.getInt(order, OrderTable.SESSION_ID) == sessionId
                && state.orders.getCurrentId(order) == slots.get(row, OutboundSlotTable.ARGUMENT)
                && fix.fillAdjustments.hasStatusRequest(order);
    }

    private void copyStatusRequest(int order, long[] words, int offset) {
        OrderTable orders = state.orders;
        RequestRecord.putHeader(
                words, offset, 0, RequestRecord.CANCEL, orders.getInt(order, OrderTable.STRATEGY_ID), NO_ROW);
        RequestRecord.putIds(
                words,
                offset,
                orders.getCurrentId(order),
                0,
                orders.getInt(order, OrderTable.ACCOUNT_ID),
                state.group.getTradingDay());
        RequestRecord.putTerms(words, offset, 0, 0, orders.getAttributes(order));
        RequestRecord.putSendDeadline(words, offset, 0);
        copyInstructions(order, words, offset);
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
