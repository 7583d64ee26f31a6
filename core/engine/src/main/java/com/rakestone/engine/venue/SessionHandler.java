package com.rakestone.engine.venue;

import static com.rakestone.engine.state.SessionTable.IS_DOWN;
import static com.rakestone.engine.state.SessionTable.LAST_REPORT_SEQUENCE;
import static com.rakestone.engine.state.SessionTable.LAST_REQUEST_NUMBER;
import static com.rakestone.engine.state.Strides.SESSIONS;

import com.rakestone.engine.api.Attribution;
import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.order.RiskNotifier;
import com.rakestone.engine.order.SessionNotifier;
import com.rakestone.engine.state.Alarms;
import com.rakestone.engine.state.EntryContext;
import com.rakestone.engine.state.HaltTable;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.protocol.sbe.BreakCause;
import com.rakestone.protocol.sbe.HaltScope;
import com.rakestone.protocol.sbe.OrderWithheldEntryDecoder;
import com.rakestone.protocol.sbe.Role;
import com.rakestone.protocol.sbe.SessionBreakEntryDecoder;
import com.rakestone.protocol.sbe.SessionReconciledEntryDecoder;
import com.rakestone.protocol.sbe.VenueFeaturesEntryDecoder;
import com.rakestone.protocol.sbe.VenueRestartEntryDecoder;

/** The journaled state of venue sessions: reconciliation, outages, breaks and the report sequence. */
public final class SessionHandler {
    /** Bounds the gap that a venue's unknown requests leave in a queue, because gaps are skipped number by number. */
    private static final long MAX_UNKNOWN_REQUEST_COUNT = 1 << 20;

    private final EngineServices services;
    private final State state;
    private final SessionTable sessions;
    private final Alarms alarms;
    private final SessionNotifier notifier;
    private final UnsentRequests unsentRequests;

    public SessionHandler(EngineServices services) {
        this.services = services;
        state = services.state();
        sessions = state.sessions;
        alarms = services.alarms();
        notifier = new SessionNotifier(state, services.events());
        unsentRequests = new UnsentRequests(services);
    }

    public void applyReconciled(SessionReconciledEntryDecoder entry) {
        int sessionId = entry.sessionId();
        if (!checkConnectionEntry(sessionId) || isStale(entry)) {
            return;
        }
        if (sessions.hasLayer(sessionId)) {
            raiseProtocolChange(sessionId);
            return;
        }
        long venueRequestNumber = entry.lastRequestNumber();
        sessions.set(sessionId, SessionTable.RECONCILED_EPOCH, entry.epoch());
        sessions.set(sessionId, SessionTable.RECONCILED_LOGON_NUMBER, entry.logonNumber());
        sessions.set(sessionId, SessionTable.MAX_REQUESTS_PER_SECOND, Math.max(0, entry.maxRequestsPerSecond()));
        if (venueRequestNumber > sessions.get(sessionId, LAST_REQUEST_NUMBER)) {
            if (!adoptRequestNumber(sessionId, venueRequestNumber)) {
                return;
            }
        } else if (venueRequestNumber < sessions.get(sessionId, SessionTable.LAST_ANSWERED_NUMBER)) {
            // A venue that has forgotten requests cannot prove that it lacks the later ones.
            alarms.raiseBreak(sessionId, BreakCause.VENUE_STATE_LOST, venueRequestNumber);
        } else if (!sessions.isSet(sessionId, SessionTable.HAS_BREAK)) {
            unsentRequests.dropStaleRequests(sessionId, venueRequestNumber, entry.wallClockNs());
        }
        markSessionUp(sessionId);
        updatePoolMember(sessionId);
        services.output().onSessionReconciled(sessionId, entry.epoch(), entry.logonNumber(), venueRequestNumber);
    }

    /** The session may have left the topology since its adapter appended the entry. */
    public void applyFeatures(VenueFeaturesEntryDecoder entry) {
        if (sessions.isConfigured(entry.sessionId())) {
            services.state()
                    .venueFeatures
                    .setFeatures(sessions.getInt(entry.sessionId(), SessionTable.VENUE_ID), entry);
        }
    }

    public void applyDown(int sessionId) {
        if (checkConnectionEntry(sessionId) && !sessions.isSet(sessionId, IS_DOWN)) {
            sessions.setFlag(sessionId, IS_DOWN, true);
            notifier.notifyChange(sessionId);
            alarms.raiseSessionDown(sessionId);
        }
    }

    public void applyBreak(SessionBreakEntryDecoder entry) {
        int sessionId = entry.sessionId();
        if (!checkConnectionEntry(sessionId)) {
            return;
        }
        alarms.raiseBreak(sessionId, entry.cause(), entry.number());
        if (entry.cause() == BreakCause.REPORTS_UNAVAILABLE
                && entry.number() > sessions.get(sessionId, LAST_REPORT_SEQUENCE)) {
            sessions.set(sessionId, LAST_REPORT_SEQUENCE, entry.number());
        }
    }

    /** A venue that has lost reports uses their sequences again, so the new reports must not be taken for duplicates. */
    public void applyVenueRestart(VenueRestartEntryDecoder entry) {
        int sessionId = entry.sessionId();
        if (!checkConnectionEntry(sessionId)) {
            return;
        }
        sessions.set(sessionId, SessionTable.INCARNATION, entry.incarnation());
        long retainedSequence = Math.max(0, entry.retainedReportSequence());
        if (retainedSequence < sessions.get(sessionId, LAST_REPORT_SEQUENCE)) {
            alarms.raiseBreak(sessionId, BreakCause.VENUE_STATE_LOST, retainedSequence + 1);
            sessions.set(sessionId, LAST_REPORT_SEQUENCE, retainedSequence);
        }
    }

    public void applyOrderWithheld(OrderWithheldEntryDecoder entry) {
        unsentRequests.applyOmission(entry.sessionId(), entry.requestNumber());
    }

    public void markSessionUp(int sessionId) {
        if (sessions.isSet(sessionId, IS_DOWN) && !sessions.isSet(sessionId, SessionTable.IS_DETACHED)) {
            sessions.setFlag(sessionId, IS_DOWN, false);
            notifier.notifyReconnection(sessionId);
        }
    }

    /** Follows each entry that may have opened or closed a connection. Returns whether a pool's member has changed. */
    public boolean updatePoolMember(int sessionId) {
        boolean hasChanged = state.pools.updateMember(sessionId);
        if (hasChanged) {
            notifier.notifyChange(sessionId);
        }
        return hasChanged;
    }

    public void raiseProtocolChange(int sessionId) {
        alarms.raiseMalformedEntry(sessions.describeSession(sessionId)
                + " has used another venue protocol; give the new protocol a new session ID");
    }

    /** A direct cancel stands in for a kill, so it becomes one: orders that wait anywhere must not trade afterwards. */
    void applyDirectCancel(int sessionId) {
        sessions.add(sessionId, SessionTable.DIRECT_CANCEL_COUNT, 1);
        EntryContext context = services.context();
        int halt = state.halts.findOrInsertRow(HaltScope.VENUE.value(), sessions.get(sessionId, SessionTable.VENUE_ID));
        HaltTable.ATTRIBUTION.writeAttribution(
                state.halts,
                halt,
                new Attribution(
                        context.index, context.wallClockNs, "", "venue cancel-all --direct", Role.VENUE_CANCEL.name()));
        state.halts.setFlag(halt, HaltTable.IS_KILL, true);
        new RiskNotifier(services).notifyHalt(halt, true);
        services.kills().startKill(halt);
    }

    /** Returns true for the next report in sequence. After a gap the sequence stays, so that a replay can fill it. */
    boolean acceptReport(int sessionId, long sequence) {
        if (!sessions.isConfigured(sessionId)) {
            // A logon can repeat a booked report just after the removal of its session.
            if (!isRemoved(sessionId) || sequence > sessions.get(sessionId, LAST_REPORT_SEQUENCE)) {
                checkSessionId(sessionId);
            }
            return false;
        }
        long expectedSequence = LAST_REPORT_SEQUENCE.get(sessions.getWords(), SESSIONS.getOffset(sessionId)) + 1;
        if (sequence == expectedSequence) {
            countReport(sessionId);
        } else if (sequence > expectedSequence) {
            alarms.raiseBreak(sessionId, BreakCause.REPORT_GAP, expectedSequence);
        }
        return sequence == expectedSequence;
    }

    void countReport(int sessionId) {
        LAST_REPORT_SEQUENCE.add(sessions.getWords(), SESSIONS.getOffset(sessionId), 1);
        sessions.markAdvanced(sessionId);
    }

    /** The primary can journal a change of a connection before it has applied the removal or the pause of its session. */
    public boolean checkConnectionEntry(int sessionId) {
        return !isRemoved(sessionId) && checkSessionId(sessionId) && !state.restoredSessions.isPaused(sessionId);
    }

    private boolean isRemoved(int sessionId) {
        return !sessions.isConfigured(sessionId)
                && sessionId < sessions.getRowLimit()
                && sessions.isSet(sessionId, SessionTable.VENUE_ID);
    }

    private boolean checkSessionId(int sessionId) {
        if (sessions.isConfigured(sessionId)) {
            return true;
        }
        alarms.raiseMalformedEntry("sessionId " + sessionId + " is not in the topology");
        return false;
    }

    /** A later connection may have sent requests since, so a stale entry proves nothing about them. */
    private boolean isStale(SessionReconciledEntryDecoder entry) {
        return entry.epoch() != services.context().epoch
                || (entry.epoch() == sessions.get(entry.sessionId(), SessionTable.RECONCILED_EPOCH)
                        && entry.logonNumber()
                                <= sessions.get(entry.sessionId(), SessionTable.RECONCILED_LOGON_NUMBER));
    }

    /** Continues the numbering after the venue's. Returns false if that is too far ahead; nothing may be sent then. */
    private boolean adoptRequestNumber(int sessionId, long venueRequestNumber) {
        alarms.raiseBreak(sessionId, BreakCause.UNKNOWN_REQUEST, venueRequestNumber);
        if (venueRequestNumber - sessions.get(sessionId, LAST_REQUEST_NUMBER) > MAX_UNKNOWN_REQUEST_COUNT) {
            return false;
        }
        sessions.set(sessionId, LAST_REQUEST_NUMBER, venueRequestNumber);
        return true;
    }
}
