package com.rakestone.engine.fix;

import static com.rakestone.engine.fix.SequencedSessionTable.HAS_NUMBERING_BREAK;
import static com.rakestone.engine.fix.SequencedSessionTable.IS_RESYNC_AUTOMATIC;
import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.LookupQueue;
import com.rakestone.engine.api.OutboundQueue;
import com.rakestone.engine.api.VenueQueue;
import com.rakestone.engine.ledger.ExecutionLedger;
import com.rakestone.engine.ledger.LedgerTables;
import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.risk.Amounts;
import com.rakestone.engine.state.SessionLayer;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.venue.JournalRestore;
import com.rakestone.engine.venue.ReportEntries;
import com.rakestone.engine.venue.SessionHandler;
import com.rakestone.protocol.sbe.BreakCause;
import java.util.BitSet;

/** All that the rest of the engine sees of FIX. */
public final class FixLayer implements SessionLayer {
    /** The value of {@link SessionTable#LAYER_ID}. */
    static final int ID = 1;

    private final FixServices fix;
    private final State state;
    private final SequencedSessionTable sessions;
    private final SequencedSessions entries;
    private final DetachedOrders detachedOrders;
    private final RestorableQuantities restorableQuantities;

    /** Adds the layer and its tables to the state. */
    public FixLayer(
            EngineServices services,
            SessionHandler sessionHandler,
            ReportEntries reports,
            JournalRestore restore,
            ExecutionLedger ledger) {
        fix = new FixServices(services, ledger);
        state = fix.state;
        sessions = fix.sequencedSessions;
        entries = new SequencedSessions(fix, sessionHandler, reports, restore);
        detachedOrders = new DetachedOrders(fix);
        restorableQuantities = new RestorableQuantities(fix);
        state.layers.putLayer(ID, this);
    }

    /** Adds only the tables, and those of the ledger, to a state that loads snapshots and applies no entry. */
    public static State addTables(State state) {
        return new FixTables(state, new LedgerTables(state)).state;
    }

    /** Returns the handler of the entries of FIX sessions. */
    public SequencedSessions getEntries() {
        return entries;
    }

    public OutboundQueue createOutboundQueue(int sessionId) {
        return new SequencedQueue(fix, sessionId);
    }

    /** Returns the number of the first execution that waits for a search of the event history, or 0. */
    public long getHeldExecutionNumber() {
        return fix.heldExecutions.getFirstNumber();
    }

    public int countHeldExecutions() {
        return fix.heldExecutions.size();
    }

    /** See {@code Engine.trackSessionChanges}. */
    public void trackSessionChanges(BitSet sessionIds) {
        sessions.trackChanges(sessionIds);
    }

    public LookupQueue createLookupQueue() {
        return new HeldExecutions(fix);
    }

    /** Returns the most heap that the tables of the layer and the ledger need for {@code sessionCount} sessions. */
    public static long estimateHeapBytes(int sessionCount) {
        State state = new State(Capacities.MINIMAL);
        LedgerTables ledger = new LedgerTables(state);
        return sessionCount == 0
                ? 0
                : ledger.estimateHeapBytes() + new FixTables(state, ledger).estimateHeapBytes(sessionCount);
    }

    @Override
    public void sendQueuedRequests(int sessionId) {
        entries.sendWaitingRequests(sessionId);
    }

    /** A request that the venue has read delays no other, however long it stays unanswered. */
    @Override
    public long countQueuedRequests(int sessionId, long unansweredCount) {
        long firstWaitingNumber = state.requests.findNextNumber(
                sessionId, sessions.get(sessionId, SequencedSessionTable.LAST_ASSIGNED_NUMBER));
        long waitingCount = firstWaitingNumber == VenueQueue.NO_REQUEST
                ? 0
                : state.sessions.get(sessionId, SessionTable.LAST_REQUEST_NUMBER) - firstWaitingNumber + 1;
        long unconfirmedCount = sessions.get(sessionId, SequencedSessionTable.LAST_REQUEST_SLOT)
                - Math.max(
                        sessions.get(sessionId, SequencedSessionTable.CONFIRMED_SLOT),
                        sessions.get(sessionId, SequencedSessionTable.LAST_ANSWERED_SLOT));
        return Math.min(unansweredCount, waitingCount + Math.max(0, unconfirmedCount));
    }

    @Override
    public boolean hasUnorderedAmendments() {
        return true;
    }

    @Override
    public boolean canReplaceOrder(int order, long quantity) {
        return fix.fillAdjustments.computeOrderQuantity(order, quantity) != 0;
    }

    @Override
    public void forgetRequest(int request) {
        fix.sentRequests.forgetRequest(request);
    }

    @Override
    public void recordDeletedOrder(int order) {
        restorableQuantities.recordDeletedOrder(order);
        fix.orderIdentities.recordOrder(order);
        fix.venueOrderIds.deleteOpenId(order);
    }

    @Override
    public boolean isOpen(int sessionId) {
        return sessions.getPhase(sessionId) == OutboundQueue.Phase.OPEN;
    }

    @Override
    public long getNextOutboundNumber(int sessionId) {
        return sessions.get(sessionId, SequencedSessionTable.NEXT_SLOT);
    }

    @Override
    public long getNextInboundNumber(int sessionId) {
        return sessions.get(sessionId, SequencedSessionTable.NEXT_INBOUND_NUMBER);
    }

    @Override
    public void setSequenceNumbers(int sessionId, long outboundNumber, long inboundNumber) {
        entries.operatorNumbers.setNumbers(sessionId, outboundNumber, inboundNumber);
    }

    @Override
    public long getHeldExecutionCount(int sessionId) {
        return sessions.get(sessionId, SequencedSessionTable.HELD_EXECUTION_COUNT);
    }

    @Override
    public boolean hasSearchBacklog(int sessionId) {
        return sessions.isSet(sessionId, SequencedSessionTable.HAS_SEARCH_BACKLOG);
    }

    @Override
    public void abandonConnections() {
        entries.applyEpochStart();
    }

    /** The adapter may have gap-filled the requests that the halt covers. */
    @Override
    public void recordHaltedRequests() {
        state.sessions.streamIds().filter(fix::isFixSession).forEach(new LostRequests(fix)::recordHaltedRequests);
    }

    @Override
    public void clearTradingDay() {

        fix.venueOrderIds.deleteEndedDetachedIds();
        fix.fillAdjustments.deleteAllRows();
        fix.absentOrders.deleteAllRows();
        fix.deferredEnds.deleteAllRows();
    }

    @Override
    public void addLateFill(int strategyId, int tradingDay, long orderId, long quantity) {
        int row = fix.orderIdentities.findOrder(strategyId, tradingDay, orderId);
        if (row != NO_ROW) {
            long filledQuantity = fix.orderIdentities.get(row, OrderIdentityTable.FILLED_QUANTITY);
            fix.orderIdentities.set(
                    row, OrderIdentityTable.FILLED_QUANTITY, Amounts.addSaturated(filledQuantity, quantity));
        }
    }

    @Override
    public void addFillAdjustment(int strategyId, long orderId, long quantity) {
        fix.fillAdjustments.addFillAdjustment(strategyId, orderId, quantity);
    }

    @Override
    public void recordImportedBust(int order, long quantity) {
        restorableQuantities.recordImportedBust(order, quantity);
    }

    @Override
    public long getFillAdjustment(int strategyId, long orderId) {
        return fix.fillAdjustments.getFillAdjustment(strategyId, orderId);
    }

    @Override
    public long getCountedAdjustment(int strategyId, long orderId) {
        return fix.fillAdjustments.getCountedAdjustment(strategyId, orderId);
    }

    @Override
    public boolean cancelsDetachedOrders() {
        return true;
    }

    @Override
    public void recordDetachedOrder(int order) {
        detachedOrders.recordOrder(order, false);
    }

    @Override
    public boolean hasReopenedOrders(int sessionId) {
        return sessions.isSet(sessionId, SequencedSessionTable.HAS_REOPENED_ORDERS);
    }

    @Override
    public void setReopenedOrders(int sessionId, boolean hasOrders) {
        sessions.setFlag(sessionId, SequencedSessionTable.HAS_REOPENED_ORDERS, hasOrders);
    }

    @Override
    public boolean hasDiscardedReports(int sessionId) {
        return sessions.isSet(sessionId, SequencedSessionTable.HAS_DISCARDED_REPORTS);
    }

    /** A refused logon proves no reset, so only the operator's resync makes it a numbering break. */
    @Override
    public void confirmSuspectedBreak(int sessionId) {
        if (sessions.isSet(sessionId, SequencedSessionTable.MAY_NEED_RESET)) {
            sessions.setFlag(sessionId, HAS_NUMBERING_BREAK, true);
            fix.services
                    .alarms()
                    .raiseBreak(
                            sessionId,
                            BreakCause.VENUE_STATE_LOST,
                            sessions.get(sessionId, SequencedSessionTable.NEXT_INBOUND_NUMBER),
                            "the venue refuses logons of this numbering");
        }
    }

    /** Numbers that contradict each other restart, with the operator's consent: the venue's unread reports are lost. */
    @Override
    public void startResync(int sessionId) {
        detachedOrders.deleteReportedOrders(sessionId);
        sessions.setFlag(sessionId, IS_RESYNC_AUTOMATIC, false);
        new GarbledMessages(fix).applyResync(sessionId);
        entries.refusedResends.applyResync(sessionId);
        if (sessions.isSet(sessionId, HAS_NUMBERING_BREAK)) {
            sessions.setFlag(sessionId, HAS_NUMBERING_BREAK, false);
            sessions.setFlag(sessionId, SequencedSessionTable.IS_RESET_PENDING, true);
            sessions.recordDiscardedReports(sessionId);
        }
    }

    @Override
    public boolean completeReset(int sessionId) {
        boolean isAutomatic = sessions.isSet(sessionId, IS_RESYNC_AUTOMATIC);
        sessions.setFlag(sessionId, SequencedSessionTable.HAS_DISCARDED_REPORTS, false);
        sessions.setFlag(sessionId, IS_RESYNC_AUTOMATIC, false);
        return isAutomatic;
    }
}
