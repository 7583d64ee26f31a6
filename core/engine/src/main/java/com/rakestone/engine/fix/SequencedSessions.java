package com.rakestone.engine.fix;

import com.rakestone.engine.order.EventPublisher;
import com.rakestone.engine.order.MassCancels;
import com.rakestone.engine.order.RequestScheduler;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.SessionPools;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.venue.JournalRestore;
import com.rakestone.engine.venue.PoolMoves;
import com.rakestone.engine.venue.ReportEntries;
import com.rakestone.engine.venue.SessionHandler;
import com.rakestone.protocol.AnswerRunReader;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.InboundMessageCodec;
import com.rakestone.protocol.sbe.ExecutionLookupEntryDecoder;
import com.rakestone.protocol.sbe.SequenceResetPolicy;
import com.rakestone.protocol.sbe.SessionControlEntryDecoder;
import com.rakestone.protocol.sbe.SessionControlType;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;

/**
 * Applies the entries of sequenced sessions, whose venues consume numbered messages once and in order, as in FIX. The
 * numbers come from the journal, so every primary gives a message the same one. See journal/fix-sessions.md.
 */
public final class SequencedSessions {
    /** A throttle's second, and the interval in which an adapter repeats its report. */
    private static final long BURST_VALIDITY_NS = TimeUnit.MILLISECONDS.toNanos(1200);

    private final InboundMessageCodec codec = new InboundMessageCodec();
    private final AnswerRunReader runReader = new AnswerRunReader();
    private final InboundMessage message = new InboundMessage();
    final RefusedResends refusedResends;
    final OperatorNumbers operatorNumbers;
    private final FixServices fix;
    private final State state;
    private final SessionTable sessions;
    private final SequencedSessionTable layers;
    private final SessionHandler sessionHandler;
    private final EventPublisher events;
    private final Slots slots;
    private final RequestScheduler scheduler;
    private final LostRequests lostRequests;
    private final Connections connections;
    private final InboundSequence inbound;
    private final PlainAnswers plainAnswers;
    private final SequencedTimers timers;
    private final StandbyLogons standbys;
    private final PoolMoves poolMoves;
    private final SequencedExecutions executions;

    SequencedSessions(FixServices fix, SessionHandler sessionHandler, ReportEntries reports, JournalRestore restore) {
        this.fix = fix;
        this.sessionHandler = sessionHandler;
        state = fix.state;
        sessions = state.sessions;
        layers = fix.sequencedSessions;
        events = fix.services.events();
        slots = fix.slots;
        scheduler = fix.services.scheduler();
        lostRequests = new LostRequests(fix);
        connections = new Connections(fix, sessionHandler, restore);
        refusedResends = new RefusedResends(fix, connections);
        operatorNumbers = new OperatorNumbers(fix, connections);
        inbound = new InboundSequence(fix, message, reports, restore, connections);
        plainAnswers = new PlainAnswers(fix, runReader, message, reports);
        executions = new SequencedExecutions(fix, message, reports);
        standbys = new StandbyLogons(fix, sessionHandler, connections);
        poolMoves = new PoolMoves(fix.services);
        timers = new SequencedTimers(fix, sessionHandler, restore, connections);
    }

    public void applyControl(SessionControlEntryDecoder entry) {
        int sessionId = entry.sessionId();
        if (!sessionHandler.checkConnectionEntry(sessionId) || !tryMakeSequenced(entry)) {
            return;
        }
        layers.set(sessionId, SequencedSessionTable.RESET_POLICY, entry.resetPolicyRaw());
        layers.set(sessionId, SequencedSessionTable.HEARTBEAT_INTERVAL_MS, Math.max(0, entry.heartbeatIntervalMs()));
        layers.set(sessionId, SequencedSessionTable.REPORT_TIMEOUT_MS, Math.max(0, entry.reportTimeoutMs()));
        sessions.set(sessionId, SessionTable.MAX_REQUESTS_PER_SECOND, Math.max(0, entry.maxRequestsPerSecond()));
        sessions.setFlag(sessionId, SessionTable.IS_VENUE_CLOSED, entry.type() == SessionControlType.CLOSED_TIMER);
        switch (entry.type()) {
            case CONNECT -> connections.startConnection(sessionId, entry.logonNumber());
            case TIMER -> timers.applyTimer(sessionId, false);
            case SILENT_TIMER, CLOSED_TIMER -> timers.applyTimer(sessionId, true);
            case PROBE -> timers.applyProbe(sessionId);
            case NO_RESENDS -> layers.setFlag(sessionId, SequencedSessionTable.HAS_NO_RESENDS, true);
            case ORDER_IDS -> {
                layers.setFlag(sessionId, SequencedSessionTable.SENDS_ORDER_IDS, true);
                layers.setFlag(sessionId, SequencedSessionTable.DELAYS_AMENDMENTS, true);
            }
            case BURST -> {
                layers.set(
                        sessionId,
                        SequencedSessionTable.BURST_COUNT,
                        Math.max(0, Math.min(Integer.MAX_VALUE, entry.logonNumber())));
                layers.set(
                        sessionId,
                        SequencedSessionTable.BURST_END_TIME_NS,
                        fix.services.context().journalTimeNs + BURST_VALIDITY_NS);
            }
            case FIRM_MASS_CANCELS -> addMassCancelScope(sessionId, MassCancels.FIRM_SCOPE);
            case DROP_COPY -> {
                layers.setFlag(sessionId, SequencedSessionTable.IS_DROP_COPY, true);
                layers.setFlag(sessionId, SequencedSessionTable.HAS_COPIES, true);
            }
            case SESSION_MASS_CANCELS -> addMassCancelScope(sessionId, MassCancels.SESSION_SCOPE);
            case SYMBOL_MASS_CANCELS -> addMassCancelScope(sessionId, MassCancels.SYMBOL_SCOPE);
            case RESEND_DUE -> connections.continueResend(sessionId);
            case RESEND_REFUSED -> refusedResends.applyRefusal(sessionId);
            case LOGOUT -> {
                if (layers.isLoggedOn(sessionId)) {
                    connections.logOut(sessionId);
                }
            }
            case REFUSED -> connections.applyRefusedConnection(sessionId);
            default -> connections.applyLostConnection(sessionId);
        }
        standbys.updateStandbys(sessionId);
        if (sessions.isSet(sessionId, SessionTable.POOL_ID)) {
            updatePoolMember(sessionId);
            // A move scans the queue, and a refused logon has several entries in each 50 ms.
            if (state.pools.isStandby(sessionId) || (isTimer(entry.type()) && standbys.isBlocked(sessionId))) {
                moveWaitingOrders(sessionId);
            }
        }
        scheduler.releaseRequests(sessionId);
        sendWaitingRequests(sessionId);
    }

    private static boolean isTimer(SessionControlType type) {
        return type == SessionControlType.TIMER
                || type == SessionControlType.SILENT_TIMER
                || type == SessionControlType.CLOSED_TIMER;
    }

    private void addMassCancelScope(int sessionId, int scope) {
        fix.services.massCancels().addScope(sessionId, scope);
        layers.setFlag(sessionId, SequencedSessionTable.DELAYS_AMENDMENTS, true);
    }

    /** The entry's body must be valid. */
    public void applyMessage(int entryType, DirectBuffer buffer, int bodyOffset) {
        applyMessage(codec.decodeBody(entryType, buffer, bodyOffset, message));
    }

    /** Returns false if the run is malformed. The messages before the first malformed one are applied. */
    public boolean tryApplyRun(byte[] bytes, int bodyOffset, int bodyLength) {
        int sessionId = runReader.startRun(bytes, bodyOffset, bodyLength);
        boolean isPlain = plainAnswers.isPlainRun(sessionId);
        while (runReader.nextRecord()) {
            if (isPlain && plainAnswers.tryApplyRecord(sessionId)) {
                if (!runReader.isResent() && inbound.tryEndStalledConnection(sessionId)) {
                    isPlain = false;
                    updatePoolMember(sessionId);
                }
                scheduler.releaseRequests(sessionId);
                sendWaitingRequests(sessionId);
            } else {
                runReader.decodeMessage(message);
                applyMessage(sessionId);
                isPlain = plainAnswers.isPlainRun(sessionId);
            }
        }
        return runReader.isAtEnd();
    }

    private void applyMessage(int sessionId) {
        if (sessionHandler.checkConnectionEntry(sessionId) && fix.isFixSession(sessionId)) {
            inbound.applyMessage(sessionId);
            if (sessions.isSet(sessionId, SessionTable.POOL_ID)) {
                standbys.observeMessage(sessionId, message);
                updatePoolMember(sessionId);
            }
            events.discardVenueDetails();
            scheduler.releaseRequests(sessionId);
            sendWaitingRequests(sessionId);
        }
    }

    public void applyExecutionLookup(ExecutionLookupEntryDecoder entry) {
        executions.applyLookup(entry);
    }

    public void applyGapFill(int sessionId, long requestNumber) {
        if (!slots.tryRejectUnwrittenReplace(sessionId, requestNumber)) {
            lostRequests.applyGapFill(sessionId, requestNumber);
        }
        slots.confirmGapFill(sessionId);
    }

    /** The previous primary's connections get no further output. */
    void applyEpochStart() {
        for (int sessionId = 1; sessionId < layers.getRowLimit(); sessionId++) {
            if (sessions.get(sessionId, SessionTable.LAYER_ID) == FixLayer.ID) {
                connections.abandonConnection(sessionId);
                layers.set(sessionId, SequencedSessionTable.RECOVERY_DEADLINE_NS, 0);
                sessionHandler.updatePoolMember(sessionId);
            }
        }
    }

    void sendWaitingRequests(int sessionId) {
        slots.assignRequestSlots(sessionId);
    }

    /** After a takeover the active members open within milliseconds, so their first does not take the others' orders. */
    private void updatePoolMember(int sessionId) {
        SessionPools pools = state.pools;
        if (sessionHandler.updatePoolMember(sessionId) && pools.isOpenMember(sessionId)) {
            pools.streamMemberIds(sessionId)
                    .filter(memberId -> pools.isStandby(sessionId) || pools.isStandby(memberId))
                    .forEach(this::moveWaitingOrders);
        }
    }

    private void moveWaitingOrders(int sessionId) {
        if (fix.isFixSession(sessionId)) {
            poolMoves.moveUnsentOrders(sessionId, slots.getLastPossiblySentNumber(sessionId));
        }
    }

    private boolean tryMakeSequenced(SessionControlEntryDecoder entry) {
        int sessionId = entry.sessionId();
        if (fix.isFixSession(sessionId)) {
            return true;
        }
        if (!sessions.mayGetLayer(sessionId)) {
            sessionHandler.raiseProtocolChange(sessionId);
            return false;
        }
        sessions.set(sessionId, SessionTable.LAYER_ID, FixLayer.ID);
        layers.ensureRow(sessionId);
        layers.set(sessionId, SequencedSessionTable.NEXT_SLOT, 1);
        slots.restartNumbering(sessionId);
        layers.setFlag(
                sessionId,
                SequencedSessionTable.IS_RESET_PENDING,
                entry.resetPolicy() == SequenceResetPolicy.LOGON_FLAG
                        && !state.group.isSet(GroupTable.IS_RESTORE_UNCONFIRMED));
        return true;
    }
}
