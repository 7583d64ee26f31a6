package com.rakestone.engine.ouch;

import static com.rakestone.engine.ouch.OuchSessionTable.HAS_VENUE_SESSION;
import static com.rakestone.engine.ouch.OuchSessionTable.IS_PROBE_DUE;
import static com.rakestone.engine.ouch.OuchSessionTable.IS_REPLAY_END_KNOWN;
import static com.rakestone.engine.ouch.OuchSessionTable.IS_VENUE_SESSION_ENDED;
import static com.rakestone.engine.ouch.OuchSessionTable.NEXT_SEQUENCE;
import static com.rakestone.engine.ouch.OuchSessionTable.REMAINING_REJECTION_COUNT;
import static com.rakestone.engine.ouch.OuchSessionTable.REQUESTED_SEQUENCE;
import static com.rakestone.engine.ouch.OuchSessionTable.VENUE_SESSION;

import com.rakestone.engine.api.LoginState;
import com.rakestone.engine.api.LoginState.Phase;
import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.venue.JournalRestore;
import com.rakestone.engine.venue.SessionHandler;
import com.rakestone.protocol.sbe.BreakCause;
import com.rakestone.protocol.sbe.OuchControlEntryDecoder;
import com.rakestone.protocol.sbe.OuchControlType;

/**
 * The transitions between the phases of an OUCH session's connection. A login waits for its committed connect entry, so a
 * deposed primary cannot evict its successor.
 */
final class Logins {
    private static final int REJECTIONS_AFTER_PROBE = 2;

    /** Leaves room to count on without an overflow. */
    private static final long MAX_SEQUENCE = Long.MAX_VALUE / 2;

    private final EngineServices services;
    private final State state;
    private final OuchSessionTable sessions;
    private final RequestNumbers numbers;
    private final SessionEnds ends;
    private final SessionHandler sessionHandler;
    private final JournalRestore restore;

    Logins(
            EngineServices services,
            OuchTables tables,
            RequestNumbers numbers,
            SessionEnds ends,
            SessionHandler sessionHandler,
            JournalRestore restore) {
        this.services = services;
        this.numbers = numbers;
        this.ends = ends;
        this.sessionHandler = sessionHandler;
        this.restore = restore;
        state = services.state();
        sessions = tables.sessions;
    }

    /** Returns {@code previous} if it is current. */
    LoginState updateState(int sessionId, LoginState previous) {
        long epoch = sessions.get(sessionId, OuchSessionTable.EPOCH);
        long logonNumber = sessions.get(sessionId, OuchSessionTable.LOGON_NUMBER);
        Phase phase = sessions.getPhase(sessionId);
        if (previous.phase() == phase && previous.logonNumber() == logonNumber && previous.epoch() == epoch) {
            return previous;
        }
        long sequence = sessions.get(sessionId, REQUESTED_SEQUENCE);
        boolean namesSession = sequence != 0 && sessions.isSet(sessionId, HAS_VENUE_SESSION);
        return new LoginState(
                epoch, logonNumber, phase, namesSession ? sessions.getText(sessionId, VENUE_SESSION) : "", sequence);
    }

    /** After a cold start, only the venue's latest sequence shows whether a query's response is the last one. */
    void startConnection(int sessionId, long logonNumber) {
        endConnection(sessionId);
        boolean isProbe = sessions.isSet(sessionId, IS_PROBE_DUE)
                || (state.sessions.isSet(sessionId, SessionTable.FIRST_UNKNOWN_NUMBER)
                        && !sessions.isSet(sessionId, IS_REPLAY_END_KNOWN));
        sessions.set(sessionId, OuchSessionTable.EPOCH, services.context().epoch);
        sessions.set(sessionId, OuchSessionTable.LOGON_NUMBER, logonNumber);
        sessions.set(sessionId, REQUESTED_SEQUENCE, isProbe ? 0 : sessions.get(sessionId, NEXT_SEQUENCE));
        setPhase(sessionId, Phase.LOGIN_DUE);
    }

    void applyAcceptance(int sessionId, String venueSession, long sequence) {
        if (sessions.getPhase(sessionId) != Phase.LOGIN_DUE) {
            return;
        }
        boolean isSameSession = venueSession.equals(sessions.getText(sessionId, VENUE_SESSION));
        if (sequence < 1
                || sequence > MAX_SEQUENCE
                || (isSameSession && sessions.isSet(sessionId, IS_VENUE_SESSION_ENDED))) {
            endConnection(sessionId);
            return;
        }
        if (sessions.isSet(sessionId, HAS_VENUE_SESSION)) {
            numbers.assignPossiblySentRequests(sessionId);
        }
        if (!isSameSession || !sessions.isSet(sessionId, HAS_VENUE_SESSION)) {
            startVenueSession(sessionId, venueSession);
        }
        if (sessions.get(sessionId, REQUESTED_SEQUENCE) == 0) {
            sessions.set(sessionId, OuchSessionTable.REPLAY_END_SEQUENCE, sequence);
            sessions.setFlag(sessionId, IS_REPLAY_END_KNOWN, true);
            sessions.setFlag(sessionId, IS_PROBE_DUE, false);
            sessions.set(sessionId, REMAINING_REJECTION_COUNT, REJECTIONS_AFTER_PROBE);
            endConnection(sessionId);
        } else if (sessions.get(sessionId, REQUESTED_SEQUENCE) != sessions.get(sessionId, NEXT_SEQUENCE)) {
            // The login has asked another session for this sequence.
            endConnection(sessionId);
        } else {
            checkSequence(sessionId, sequence);
            setPhase(sessionId, Phase.RECOVERING);
        }
    }

    /** The code means either that the venue holds another login, or that the session has ended. A probe tells which. */
    void applyUnavailableSession(int sessionId) {
        if (sessions.isSet(sessionId, REMAINING_REJECTION_COUNT)) {
            sessions.add(sessionId, REMAINING_REJECTION_COUNT, -1);
        } else if (sessions.isSet(sessionId, HAS_VENUE_SESSION)) {
            sessions.setFlag(sessionId, IS_PROBE_DUE, true);
        }
        endConnection(sessionId);
    }

    void applyEndOfSession(int sessionId, long sequence) {
        boolean hasAllReports = isCurrentSequence(sessionId, sequence);
        endConnection(sessionId);
        if (hasAllReports) {
            ends.endVenueSession(sessionId, true);
            sessions.setFlag(sessionId, IS_VENUE_SESSION_ENDED, true);
        }
    }

    /** The next connection asks for the report again. If that fails too, it is skipped, so that cancels and later fills still work. */
    void applyGarbledInput(int sessionId, OuchControlEntryDecoder entry) {
        long sequence = entry.sequence();
        boolean isCurrent = isCurrentSequence(sessionId, sequence);
        endConnection(sessionId);
        if (!isCurrent) {
            return;
        }
        boolean isReport = entry.type() == OuchControlType.GARBLED_REPORT;
        String problem = "the venue sent %s of type 0x%02X and length %d that cannot be decoded"
                .formatted(
                        isReport ? "an OUCH message" : "a SoupBinTCP packet",
                        entry.garbledType(),
                        entry.garbledLength());
        services.alarms().raiseBreak(sessionId, BreakCause.CONTRADICTORY_REPORT, sequence, problem);
        if (isReport && sessions.get(sessionId, OuchSessionTable.GARBLED_SEQUENCE) == sequence) {
            discardReports(sessionId, sequence + 1);
            services.alarms()
                    .raiseReconciliationNeeded(sessionId, "report " + sequence + " is skipped, because " + problem);
        } else if (isReport) {
            sessions.set(sessionId, OuchSessionTable.GARBLED_SEQUENCE, sequence);
        }
    }

    /**
     * Applies a query's response. It may be an earlier connection's, which only makes the adapter resend requests that the
     * venue discards.
     */
    void applyEndOfReplay(int sessionId, long sequence) {
        if (!sessions.isOpen(sessionId) && sequence >= sessions.get(sessionId, OuchSessionTable.REPLAY_END_SEQUENCE)) {
            setPhase(sessionId, Phase.OPEN);
            sessions.set(sessionId, REMAINING_REJECTION_COUNT, 0);
            confirmOpenSession(sessionId);
            sessionHandler.updatePoolMember(sessionId);
        }
    }

    /** The replay has shown no request that the journal lacks, or has already reported it. */
    void confirmOpenSession(int sessionId) {
        restore.checkSession(sessionId, 0);
        sessionHandler.markSessionUp(sessionId);
    }

    void endConnection(int sessionId) {
        if (sessions.isOpen(sessionId)
                && (state.sessions.isSet(sessionId, SessionTable.HAS_BREAK)
                        || state.sessions.isSet(sessionId, SessionTable.IS_DETACHED))) {
            numbers.removeOwnRequests(sessionId);
        }
        sessions.set(sessionId, OuchSessionTable.BARRIER_NUMBER, 0);
        setPhase(sessionId, Phase.DOWN);
        sessionHandler.updatePoolMember(sessionId);
    }

    private void startVenueSession(int sessionId, String venueSession) {
        if (sessions.isSet(sessionId, HAS_VENUE_SESSION)) {
            if (sessions.hasConsumedNumber(sessionId)) {
                services.alarms()
                        .raiseReconciliationNeeded(
                                sessionId,
                                "the venue's session " + sessions.getText(sessionId, VENUE_SESSION)
                                        + " has ended without a connection, so a broken trade may be missing");
            }
            ends.endVenueSession(sessionId, false);
        }
        sessions.setText(sessionId, VENUE_SESSION, venueSession);
        sessions.setFlag(sessionId, HAS_VENUE_SESSION, true);
        sessions.setFlag(sessionId, IS_VENUE_SESSION_ENDED, false);
        numbers.assignPossiblySentRequests(sessionId);
    }

    private void checkSequence(int sessionId, long sequence) {
        long expectedSequence = sessions.get(sessionId, NEXT_SEQUENCE);
        if (sequence != expectedSequence) {
            BreakCause cause =
                    sequence < expectedSequence ? BreakCause.VENUE_STATE_LOST : BreakCause.REPORTS_UNAVAILABLE;
            String problem = "the venue continues at report " + sequence + " instead of " + expectedSequence;
            services.alarms().raiseBreak(sessionId, cause, expectedSequence, problem);
            services.alarms().raiseReconciliationNeeded(sessionId, problem);
            discardReports(sessionId, sequence);
            sessions.set(sessionId, OuchSessionTable.REPLAY_END_SEQUENCE, 0);
        }
    }

    private void setPhase(int sessionId, Phase phase) {
        sessions.setPhase(sessionId, phase);
        state.sessions.markChanged(sessionId);
    }

    private void discardReports(int sessionId, long nextSequence) {
        sessions.set(sessionId, NEXT_SEQUENCE, nextSequence);
        sessions.setFlag(sessionId, OuchSessionTable.HAS_DISCARDED_REPORTS, true);
    }

    private boolean isCurrentSequence(int sessionId, long sequence) {
        return sessions.isLoggedIn(sessionId) && sequence == sessions.get(sessionId, NEXT_SEQUENCE);
    }
}
