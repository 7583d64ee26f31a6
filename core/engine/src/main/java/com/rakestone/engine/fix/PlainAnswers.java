package com.rakestone.engine.fix;

import static com.rakestone.engine.fix.SequencedSessionTable.NEXT_INBOUND_NUMBER;
import static com.rakestone.engine.state.Strides.ORDERS;
import static com.rakestone.engine.state.Strides.REQUESTS;
import static com.rakestone.engine.state.Strides.SESSIONS;
import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.order.EventPublisher;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.ReplaceChainTable;
import com.rakestone.engine.state.RequestTable;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.venue.OrderReportHandler;
import com.rakestone.engine.venue.ReportEntries;
import com.rakestone.protocol.AnswerRunReader;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Reason;

/**
 * Books a record of a run that confirms its session's next request exactly as sent, without decoding it or searching by
 * its IDs. The events equal those of {@link InboundSequence}, which gets every other message. See
 * journal/fix-report-runs.md.
 */
final class PlainAnswers {
    private final FixServices fix;
    private final State state;
    private final OrderTable orders;
    private final RequestTable requests;
    private final SequencedSessionTable layers;
    private final SentRequestTable sentRequests;
    private final AnswerRunReader record;
    private final InboundMessage message;
    private final ReportEntries reports;
    private final EventPublisher events;

    PlainAnswers(FixServices fix, AnswerRunReader record, InboundMessage message, ReportEntries reports) {
        this.fix = fix;
        this.record = record;
        this.message = message;
        this.reports = reports;
        state = fix.state;
        orders = state.orders;
        requests = state.requests;
        layers = fix.sequencedSessions;
        sentRequests = fix.sentRequests;
        events = fix.services.events();
    }

    /** Returns whether {@link #tryApplyRecord} may get the run's records. Only another kind of message changes the result. */
    boolean isPlainRun(int sessionId) {
        if (!fix.isFixSession(sessionId)) {
            return false;
        }
        long[] words = layers.getWords();
        long layer = layers.getOffset(sessionId);
        long expectedNumber = NEXT_INBOUND_NUMBER.get(words, layer);
        long gapEndNumber = SequencedSessionTable.GAP_END_NUMBER.get(words, layer);
        return SequencedSessionTable.isLoggedOn(words, layer)
                && record.getNextSequenceNumber() == expectedNumber
                && expectedNumber >= SequencedSessionTable.REPLAY_END_NUMBER.get(words, layer)
                // The message that closes a gap also starts a deferred resend.
                && (gapEndNumber == 0
                        ? !SequencedSessionTable.DEFERRED_RESEND_SLOT.isSet(words, layer)
                        : record.getMaxSequenceNumber() < gapEndNumber)
                && !SequencedSessionTable.REPETITION_END_NUMBER.isSet(words, layer)
                && !SequencedSessionTable.AWAITS_FIRST_REPORT.isSet(words, layer)
                && !SequencedSessionTable.HAS_DISCARDED_REPORTS.isSet(words, layer)
                && record.getTradingDay() == state.group.getTradingDay()
                && reports.isPlainSession(sessionId);
    }

    /** Returns false, and changes nothing, unless the reader's current record is such an answer. */
    boolean tryApplyRecord(int sessionId) {
        long number =
                SessionTable.LAST_ANSWERED_NUMBER.get(state.sessions.getWords(), SESSIONS.getOffset(sessionId)) + 1;
        int request = requests.findRow(sessionId, number);
        if (request == NO_ROW) {
            number = requests.findNextNumber(sessionId, number);
            request = requests.locateRow(sessionId, number);
        }
        long[] requestWords = requests.getWords();
        long requestOffset = REQUESTS.getOffset(request);
        long layerData = RequestTable.LAYER_DATA.get(requestWords, requestOffset);
        int order = RequestTable.ORDER.getInt(requestWords, requestOffset);
        record.readValues();
        if (layerData == 0 || !isPlainOrder(order)) {
            return false;
        }
        long[] words = layers.getWords();
        long layer = layers.getOffset(sessionId);
        boolean isImplied = ImpliedRequests.isImplied(layerData);
        long slot = isImplied
                ? number + SequencedSessionTable.IMPLIED_SLOT_OFFSET.get(words, layer)
                : sentRequests.get((int) layerData, SentRequestTable.FIRST_SLOT);
        if (!isImplied && slot != sentRequests.get((int) layerData, SentRequestTable.LAST_SLOT)) {
            return false;
        }
        int kind = RequestTable.KIND.getInt(requestWords, requestOffset);
        long argument = RequestTable.ARGUMENT.get(requestWords, requestOffset);
        if (!(kind == RequestTable.NEW
                ? acceptsOrder(order)
                : kind == RequestTable.CANCEL
                        ? confirmsCancel(sessionId, order, argument, slot)
                        : confirmsReplace(order, (int) argument))) {
            return false;
        }
        NEXT_INBOUND_NUMBER.add(words, layer, 1);
        fix.slots.confirmAnswer(sessionId, slot, slot);
        // The check of a replace can have stored it.
        long currentData = RequestTable.LAYER_DATA.get(requestWords, requestOffset);
        if (!ImpliedRequests.isImplied(currentData)) {
            sentRequests.removeRequest((int) currentData);
        }
        events.attachRecordDetails(OrderReportHandler.getConfirmationCode(kind), record);
        reports.applyPlainAnswer(sessionId, number, request, kind, order);
        if (SequencedSessionTable.SENDS_ORDER_IDS.isSet(words, layer) && kind != RequestTable.CANCEL) {
            record.decodeMessage(message);
            fix.venueOrderIds.observeReport(order, message);
        }
        return true;
    }

    /** A bust, a correction or a deferred end changes what the order's quantities must be. A record has the default scale. */
    private boolean isPlainOrder(int order) {
        long[] words = orders.getWords();
        long offset = ORDERS.getOffset(order);
        return OrderTable.IS_OPEN.isSet(words, offset)
                && OrderTable.STRATEGY_ID.get(words, offset) == record.getStrategyId()
                && state.symbols.getScaleCode(OrderTerms.getSymbolId(OrderTable.ATTRIBUTES.get(words, offset)))
                        == Scale.DEFAULT_CODE
                && record.getCumulativeQuantity() == orders.getFilledQuantity(order)
                && record.hasValidDetails()
                && (record.getCumulativeQuantity() == 0 || fix.fillAdjustments.findAdjustment(order) == NO_ROW)
                && (fix.deferredEnds.size() == 0 || fix.deferredEnds.findDeferredEnd(order) == NO_ROW)
                && (state.detachedOrders.size() == 0 || !namesDetachedOrder());
    }

    private boolean namesDetachedOrder() {
        return isDetached(record.getClientOrderId()) || isDetached(record.getOriginalId());
    }

    private boolean isDetached(long clientOrderId) {
        return state.detachedOrders.findOrder(record.getStrategyId(), record.getTradingDay(), clientOrderId) != NO_ROW;
    }

    private boolean acceptsOrder(int order) {
        long[] words = orders.getWords();
        long offset = ORDERS.getOffset(order);
        return record.hasType(InboundType.ACCEPTED)
                && record.getClientOrderId() == OrderTable.ORDER_ID.get(words, offset)
                && record.getLeavesQuantity() <= OrderTable.RESERVED_QUANTITY.get(words, offset);
    }

    /** The gateway's cancels of an order that may be unsent get another reason if they succeed. */
    private boolean confirmsCancel(int sessionId, int order, long cancelId, long slot) {
        long reasonCode = OrderTable.CANCEL_REASON.get(orders.getWords(), ORDERS.getOffset(order));
        return record.hasType(InboundType.CANCELED)
                && !record.hasWorkingQuantity()
                && record.hasOriginalId()
                && record.getClientOrderId() == orders.getCurrentId(order)
                && OrderTable.UNANSWERED_COUNT.get(orders.getWords(), ORDERS.getOffset(order)) == 1
                && record.hasGatewayRequestId() == (cancelId == 0)
                && (cancelId == 0
                        ? record.getRequestId() == layers.computeCancelId(sessionId, slot)
                                && !SequencedReports.statesUnsentOrder(Reason.get((short) reasonCode))
                        : record.getRequestId() == cancelId && reasonCode == Reason.CANCEL_REQUESTED.value());
    }

    /** An earlier request of the order needs its own answer first, and a refused cancel a repetition afterwards. */
    private boolean confirmsReplace(int order, int alias) {
        long openQuantity = state.replaceChains.get(alias, ReplaceChainTable.QUANTITY) - record.getCumulativeQuantity();
        return record.hasType(InboundType.REPLACED)
                && record.getClientOrderId() == state.replaceChains.get(alias, ReplaceChainTable.CLIENT_ORDER_ID)
                && openQuantity > 0
                && record.getLeavesQuantity() == openQuantity
                && !orders.isDisputed(order)
                && (orders.get(order, OrderTable.UNANSWERED_COUNT) == 1
                        || (sentRequests.findNewOrder(order) == NO_ROW
                                && !sentRequests.isSet(sentRequests.findCancel(order), SentRequestTable.IS_REFUSED)));
    }
}
