package com.rakestone.engine.ouch;

import com.rakestone.engine.ledger.ExecutionLedger;
import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.venue.JournalRestore;
import com.rakestone.engine.venue.PoolMoves;
import com.rakestone.engine.venue.ReportEntries;
import com.rakestone.engine.venue.SessionHandler;
import com.rakestone.protocol.OuchReport;
import com.rakestone.protocol.OuchRunReader;
import com.rakestone.protocol.sbe.BreakCause;
import com.rakestone.protocol.sbe.ExecutionLookupEntryDecoder;
import com.rakestone.protocol.sbe.OuchControlEntryDecoder;
import com.rakestone.protocol.sbe.OuchControlType;

/** Applies the entries of OUCH sessions. */
public final class OuchEntries {
    final RequestNumbers numbers;
    final Logins logins;
    final Executions executions;

    private final EngineServices services;
    private final OuchTables tables;
    private final State state;
    private final OuchSessionTable sessions;
    private final SessionHandler sessionHandler;
    private final OuchRunReader run = new OuchRunReader();
    private final OrderBooking booking;
    private final OrderReports orderReports;
    private final PlainReports plainReports;
    private final SessionEnds ends;
    private final PoolMoves poolMoves;

    OuchEntries(
            EngineServices services,
            OuchTables tables,
            SessionHandler sessionHandler,
            ReportEntries reports,
            JournalRestore restore,
            ExecutionLedger ledger) {
        this.services = services;
        this.tables = tables;
        this.sessionHandler = sessionHandler;
        state = services.state();
        sessions = tables.sessions;
        Amendments amendments = new Amendments(services, tables);
        numbers = new RequestNumbers(services, tables, amendments);
        booking = new OrderBooking(services, tables, reports, amendments, run);
        orderReports = new OrderReports(services, tables, numbers, amendments, booking, restore, run.report);
        plainReports = new PlainReports(services, tables, reports);
        executions = new Executions(services, tables, ledger, amendments, booking, run);
        ends = new SessionEnds(services, tables, numbers, amendments, restore);
        logins = new Logins(services, tables, numbers, ends, sessionHandler, restore);
        poolMoves = new PoolMoves(services);
    }

    public void applyControl(OuchControlEntryDecoder entry) {
        int sessionId = entry.sessionId();
        if (entry.epoch() != services.context().epoch
                || !sessionHandler.checkConnectionEntry(sessionId)
                || !tryAdoptSession(sessionId)) {
            return;
        }
        // Only a group with an OUCH session pays for the table, and a later growth would pause the order path.
        tables.orders.ensureCapacity(state.orders.getCapacity());
        state.sessions.set(sessionId, SessionTable.MAX_REQUESTS_PER_SECOND, Math.max(0, entry.maxRequestsPerSecond()));
        state.sessions.setFlag(sessionId, SessionTable.IS_VENUE_CLOSED, entry.type() == OuchControlType.CLOSED_TIMER);
        switch (entry.type()) {
            case TIMER -> applyTimer(sessionId);
            case CLOSED_TIMER -> {
                sessionHandler.applyDown(sessionId);
                applyTimer(sessionId);
            }
            case CONNECT -> logins.startConnection(sessionId, entry.logonNumber());
            case LOGIN_ACCEPTED -> logins.applyAcceptance(sessionId, entry.venueSession(), entry.sequence());
            case SESSION_UNAVAILABLE -> logins.applyUnavailableSession(sessionId);
            case END_OF_SESSION -> logins.applyEndOfSession(sessionId, entry.sequence());
            case GARBLED_PACKET, GARBLED_REPORT -> logins.applyGarbledInput(sessionId, entry);
            default -> logins.endConnection(sessionId);
        }
        sendWaitingRequests(sessionId);
    }

    /** Returns false if the run is malformed. The reports before the first malformed one are applied. */
    public boolean tryApplyRun(byte[] bytes, int bodyOffset, int bodyLength) {
        int sessionId = run.startRun(bytes, bodyOffset, bodyLength);
        boolean isOuchSession = sessionHandler.checkConnectionEntry(sessionId) && tables.isOuchSession(sessionId);
        // The state machine can end a connection while its adapter still reads. The next login asks for these reports
        // again.
        boolean isCurrent = isOuchSession
                && sessions.isLoggedIn(sessionId)
                && run.getSequence() + 1 == sessions.get(sessionId, OuchSessionTable.NEXT_SEQUENCE);
        if (isCurrent) {
            applyReports(sessionId, bytes);
        }
        while (run.readReport(bytes)) {
            // The remaining records are only validated.
        }
        if (isOuchSession) {
            sendWaitingRequests(sessionId);
        }
        return run.isAtEnd();
    }

    /** Returns whether {@code result} answers a lookup of this layer. */
    public boolean tryApplyLookup(ExecutionLookupEntryDecoder result) {
        boolean isOwnLookup = result.number() >= HeldBustTable.FIRST_NUMBER;
        if (isOwnLookup) {
            executions.applyLookup(result);
        }
        return isOwnLookup;
    }

    private void applyReports(int sessionId, byte[] bytes) {
        booking.startRun(sessionId, bytes);
        long nextSequence = run.getSequence() + 1;
        for (boolean isPlain = plainReports.isPlainSession(sessionId); run.readReport(bytes); nextSequence++) {
            if (isPlain && plainReports.tryApplyReport(sessionId, run.report, bytes)) {
                continue;
            } else if (!tryApplyReport(sessionId)) {
                break;
            }
            services.events().discardVenueDetails();
            isPlain = plainReports.isPlainSession(sessionId);
        }
        sessions.raiseValue(sessionId, OuchSessionTable.NEXT_SEQUENCE, nextSequence);
    }

    /** Returns false if the report must be read again, on another connection. */
    private boolean tryApplyReport(int sessionId) {
        switch (run.report.type) {
            case OuchReport.ACCEPTED -> orderReports.applyAccepted(sessionId);
            case OuchReport.CANCELED -> orderReports.applyCanceled(sessionId);
            case OuchReport.REPLACED -> orderReports.applyReplaced(sessionId);
            case OuchReport.EXECUTED -> executions.applyExecuted(sessionId);
            case OuchReport.REJECTED -> orderReports.applyRejected(sessionId);
            case OuchReport.CANCEL_PENDING -> orderReports.applyCancelPending(sessionId);
            case OuchReport.CANCEL_REJECTED -> orderReports.applyCancelRejected(sessionId);
            case OuchReport.PRIORITY_UPDATE -> orderReports.applyPriorityUpdate(sessionId);
            case OuchReport.MODIFIED -> orderReports.applyModified(sessionId);
            case OuchReport.QUERY_RESPONSE -> applyQueryResponse(sessionId);
            case OuchReport.BROKEN_TRADE -> {
                if (!executions.tryApplyBrokenTrade(sessionId)) {
                    logins.endConnection(sessionId);
                    return false;
                }
            }
            default -> {}
        }
        return true;
    }

    /** The response proves no request unsent: a venue may give it before the answers to the requests that it has read. */
    private void applyQueryResponse(int sessionId) {
        long lastNumber = sessions.toNumber(sessionId, Math.max(1, run.report.userRefNum) - 1);
        long consumedNumber = sessions.get(sessionId, OuchSessionTable.CONSUMED_NUMBER);
        if (lastNumber > Math.max(consumedNumber, sessions.get(sessionId, OuchSessionTable.LAST_ASSIGNED_NUMBER))) {
            orderReports.recordUnknownRequest(sessionId, lastNumber);
        } else if (lastNumber < consumedNumber) {
            services.alarms()
                    .raiseBreak(
                            sessionId,
                            BreakCause.VENUE_STATE_LOST,
                            run.report.userRefNum,
                            "the venue has forgotten UserRefNums that it has answered");
        }
        logins.applyEndOfReplay(sessionId, run.getSequence());
    }

    private void applyTimer(int sessionId) {
        if (sessions.isOpen(sessionId)) {
            // A SessionDownEntry can follow the entry that opened the session.
            logins.confirmOpenSession(sessionId);
        }
        if (state.sessions.isSet(sessionId, SessionTable.IS_DETACHING)) {
            return;
        }
        numbers.dropStaleRequests(sessionId);
        if (state.sessions.isSet(sessionId, SessionTable.POOL_ID)) {
            sessionHandler.updatePoolMember(sessionId);
            if (!sessions.isOpen(sessionId)) {
                poolMoves.moveUnsentOrders(sessionId, numbers.getLastPossiblySentNumber(sessionId));
            }
        }
        ends.continueEnding(sessionId);
    }

    private void sendWaitingRequests(int sessionId) {
        services.scheduler().releaseRequests(sessionId);
        numbers.assignRequests(sessionId);
    }

    private boolean tryAdoptSession(int sessionId) {
        if (tables.isOuchSession(sessionId)) {
            return true;
        }
        if (!state.sessions.mayGetLayer(sessionId)) {
            sessionHandler.raiseProtocolChange(sessionId);
            return false;
        }
        state.sessions.set(sessionId, SessionTable.LAYER_ID, OuchLayer.ID);
        state.sessions.setFlag(sessionId, SessionTable.HAS_TERM_LIMITS, true);
        sessions.ensureRow(sessionId);
        sessions.set(sessionId, OuchSessionTable.NEXT_SEQUENCE, 1);
        return true;
    }
}
