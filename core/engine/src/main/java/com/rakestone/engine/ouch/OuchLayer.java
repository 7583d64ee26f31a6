package com.rakestone.engine.ouch;

import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.LoginState;
import com.rakestone.engine.api.LookupQueue;
import com.rakestone.engine.ledger.ExecutionLedger;
import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.state.Candidate;
import com.rakestone.engine.state.SessionLayer;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.venue.JournalRestore;
import com.rakestone.engine.venue.ReportEntries;
import com.rakestone.engine.venue.SessionHandler;
import com.rakestone.protocol.InvalidOrders;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.OuchTerms;
import com.rakestone.protocol.Scale;
import java.util.stream.IntStream;

/** All that the rest of the engine sees of OUCH. */
public final class OuchLayer implements SessionLayer {
    /** The value of {@link SessionTable#LAYER_ID}. */
    static final int ID = 2;

    private final State state;
    private final OuchTables tables;
    private final OuchSessionTable sessions;
    private final OuchEntries entries;

    /** Adds the layer and its tables to the state. */
    public OuchLayer(
            EngineServices services,
            SessionHandler sessionHandler,
            ReportEntries reports,
            JournalRestore restore,
            ExecutionLedger ledger) {
        state = services.state();
        tables = new OuchTables(state);
        sessions = tables.sessions;
        entries = new OuchEntries(services, tables, sessionHandler, reports, restore, ledger);
        state.layers.putLayer(ID, this);
    }

    /** Adds only the tables to a state that loads snapshots and applies no entry. */
    public static State addTables(State state) {
        return new OuchTables(state).state;
    }

    /** Returns the most heap that the layer's tables need in a group with an OUCH session. */
    public static long estimateHeapBytes(Capacities capacities) {
        return capacities.maxOpenOrders() * new OuchOrderTable().getBytesPerRow()
                + HeldBustTable.MAX_ROW_COUNT * new HeldBustTable().getBytesPerRow();
    }

    public OuchPrefetcher createPrefetcher(int capacity) {
        return new OuchPrefetcher(tables.orders, capacity);
    }

    public OuchEntries getEntries() {
        return entries;
    }

    /** Returns the lookups of the broken trades whose fills have left the ledger's cache. */
    public LookupQueue getLookupQueue() {
        return entries.executions;
    }

    @Override
    public void sendQueuedRequests(int sessionId) {
        entries.numbers.assignQueuedRequests(sessionId);
    }

    @Override
    public long countQueuedRequests(int sessionId, long unansweredCount) {
        return Math.min(unansweredCount, entries.numbers.countQueuedRequests(sessionId));
    }

    @Override
    public int findInexpressibleTerm(Candidate candidate) {
        Scale scale = Scale.ofCode(candidate.scaleCode);
        if (state.symbols.isNameLongerThanWord(candidate.symbolId)) {
            return InvalidOrders.INEXPRESSIBLE_SYMBOL;
        }
        int cause = OuchTerms.findProblem(candidate.quantity, candidate.price, scale);
        return cause == 0 && OrderTerms.hasInstructions(candidate.attributes) && candidate.order == NO_ROW
                ? OuchTerms.findProblem(candidate.instructions, scale)
                : cause;
    }

    @Override
    public long getLastSendableNumber(int sessionId, long lastRequestNumber) {
        return sessions.get(sessionId, OuchSessionTable.LAST_ASSIGNED_NUMBER);
    }

    @Override
    public void completeRecord(int sessionId, int request, long[] words, int offset) {
        entries.numbers.completeRecord(sessionId, request, words, offset);
    }

    @Override
    public void recordDeletedOrder(int order) {
        tables.recordDeletedOrder(order);
    }

    @Override
    public void recordDetachedOrder(int order) {
        tables.recordDeletedOrder(order);
    }

    @Override
    public LoginState updateLoginState(int sessionId, LoginState previous) {
        return entries.logins.updateState(sessionId, previous);
    }

    @Override
    public boolean isOpen(int sessionId) {
        return sessions.isOpen(sessionId);
    }

    @Override
    public long getHeldExecutionCount(int sessionId) {
        return sessions.get(sessionId, OuchSessionTable.HELD_BUST_COUNT);
    }

    @Override
    public void abandonConnections() {
        streamSessionIds().forEach(sessionId -> {
            entries.logins.endConnection(sessionId);
            sessions.setFlag(sessionId, OuchSessionTable.IS_REPLAY_END_KNOWN, false);
        });
    }

    @Override
    public void clearTradingDay() {
        streamSessionIds()
                .forEach(sessionId -> sessions.recordEndedDay(
                        sessionId,
                        state.group.getTradingDay(),
                        state.sessions.isSet(sessionId, SessionTable.IS_DETACHED)));
    }

    @Override
    public boolean hasUndatedReports() {
        return true;
    }

    @Override
    public boolean hasDiscardedReports(int sessionId) {
        return sessions.isSet(sessionId, OuchSessionTable.HAS_DISCARDED_REPORTS);
    }

    @Override
    public void startResync(int sessionId) {
        sessions.set(sessionId, OuchSessionTable.BARRIER_NUMBER, 0);
    }

    @Override
    public boolean completeReset(int sessionId) {
        sessions.set(sessionId, OuchSessionTable.BARRIER_NUMBER, 0);
        sessions.setFlag(sessionId, OuchSessionTable.HAS_DISCARDED_REPORTS, false);
        return false;
    }

    private IntStream streamSessionIds() {
        return IntStream.range(1, sessions.getRowLimit()).filter(tables::isOuchSession);
    }
}
