package com.rakestone.engine.venue;

import static com.rakestone.engine.state.SessionTable.HAS_BREAK;
import static com.rakestone.engine.state.SessionTable.IS_CLOSING;
import static com.rakestone.engine.state.SessionTable.IS_DETACHED;
import static com.rakestone.engine.state.SessionTable.IS_DETACHING;
import static com.rakestone.engine.state.SessionTable.IS_RESYNC_REQUESTED;
import static com.rakestone.engine.state.SessionTable.LAST_REQUEST_NUMBER;

import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.order.SessionNotifier;
import com.rakestone.engine.state.CarriedExposureTable;
import com.rakestone.engine.state.SessionLayer;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.table.Column;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.SessionResetEntryDecoder;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Ends a session's orders when the venue's answers cannot: after a break, or after a day that closed without the venue.
 * A reset makes both sides agree on no open order and on the numbering. See journal/venue-breaks.md.
 */
public final class SessionResets {
    private static final int MAX_ROWS_PER_STEP = 4096;

    /** Leaves room to count on without an overflow. */
    private static final long MAX_VENUE_NUMBER = Long.MAX_VALUE / 2;

    private final EngineServices services;
    private final State state;
    private final SessionTable sessions;
    private final SessionOrders sessionOrders;
    private final SessionNotifier notifier;
    private final CarriedExposure carriedExposure;

    public SessionResets(EngineServices services) {
        this.services = services;
        state = services.state();
        sessions = state.sessions;
        notifier = new SessionNotifier(state, services.events());
        sessionOrders = new SessionOrders(services);
        carriedExposure = new CarriedExposure(services);
    }

    /** Returns the number of the venue's sessions that have a break, or whose logon needs new numbers. */
    public long requestResync(int venueId) {
        IntStream.of(findSessions(venueId, SessionTable.LAYER_ID))
                .forEach(sessionId -> state.layers.getSessionLayer(sessionId).confirmSuspectedBreak(sessionId));
        int[] sessionIds = findSessions(venueId, HAS_BREAK);
        IntStream.of(sessionIds).forEach(this::requestSessionResync);
        return sessionIds.length;
    }

    /** Returns the number of the venue's sessions that had not confirmed the end of the day, or a cancel behind it. */
    public long detachSessions(int venueId) {
        int[] sessionIds = findSessions(venueId, IS_CLOSING, SessionTable.UNANSWERED_COUNT);
        IntStream.of(sessionIds).forEach(this::detachSession);
        return sessionIds.length;
    }

    /** A session that is still detached does not delay the end of a later day. */
    public void closeDetachedSessions() {
        sessions.streamIds()
                .filter(sessionId -> sessions.isSet(sessionId, IS_DETACHED) && sessions.isSet(sessionId, IS_CLOSING))
                .forEach(this::detachSession);
    }

    /** Takes one bounded step of an unfinished detach, if there is one. */
    public void continueDetaches() {
        int sessionId = sessions.findDetachingId();
        if (sessionId != 0) {
            continueDetach(sessionId);
        }
    }

    /** Releases what no statement can settle: version 4 has not recorded the venues, and a removed venue has no import. */
    public void releaseUnreconciledExposure() {
        carriedExposure.releaseSession(CarriedExposureTable.UNRECONCILED, Integer.MAX_VALUE);
        CarriedExposureTable rows = state.carriedExposure;
        int[] removedVenueIds = rows.streamUnsettledRows()
                .map(row -> rows.getInt(row, CarriedExposureTable.OWNER) - CarriedExposureTable.UNSETTLED)
                .distinct()
                .filter(venueId -> sessions.streamTopologyIds()
                        .noneMatch(id -> sessions.get(id, SessionTable.VENUE_ID) == venueId))
                .toArray();
        IntStream.of(removedVenueIds).forEach(venueId -> carriedExposure.settleVenue(venueId, Long.MAX_VALUE));
    }

    /** Releases the deleted orders of a session whose end a restore has confirmed. */
    void abandonOrders(int sessionId) {
        carriedExposure.releaseSession(sessionId, Integer.MAX_VALUE);
        IntStream.of(state.detachedOrders.streamSessionRows(sessionId).toArray())
                .forEach(state.detachedOrders::deleteRow);
        state.layers.getSessionLayer(sessionId).setReopenedOrders(sessionId, false);
    }

    /** Takes one bounded step. The primary repeats the entry while a reset is due. */
    public void applyReset(SessionResetEntryDecoder entry) {
        if (!sessions.hasLayer(entry.sessionId()) && !state.restoredSessions.isPaused(entry.sessionId())) {
            resetSession(entry.sessionId(), entry.lastRequestNumber());
        }
    }

    /** Takes one bounded step, if a reset is due. */
    public void resetSession(int sessionId, long venueRequestNumber) {
        if (!sessions.isConfigured(sessionId)
                || !sessions.isResetDue(sessionId)
                || sessions.isSet(sessionId, IS_DETACHING)) {
            return;
        }
        if (venueRequestNumber < 0 || venueRequestNumber > MAX_VENUE_NUMBER) {
            services.alarms().raiseMalformedEntry("lastRequestNumber " + venueRequestNumber + " is out of range");
            return;
        }
        sessionOrders.retireRequests(sessionId, Long.MAX_VALUE, MAX_ROWS_PER_STEP);
        if (!sessions.isSet(sessionId, SessionTable.UNANSWERED_COUNT)
                && sessionOrders.finishOrders(sessionId, MAX_ROWS_PER_STEP, this::cancelOrder) < MAX_ROWS_PER_STEP
                && carriedExposure.releaseSession(sessionId, MAX_ROWS_PER_STEP)) {
            completeReset(sessionId, venueRequestNumber);
        }
    }

    public void requestSessionResync(int sessionId) {
        state.backlog.numberAllRequests(sessionId);
        sessions.setFlag(sessionId, IS_RESYNC_REQUESTED, true);
        state.layers.getSessionLayer(sessionId).startResync(sessionId);
    }

    private void cancelOrder(int order) {
        services.lifecycle().endOrder(order, EventType.CANCELED, Reason.VENUE_BREAK);
    }

    /** No request number is assigned twice, so the numbering continues after the higher of the two sides' numbers. */
    private void completeReset(int sessionId, long venueRequestNumber) {
        sessions.set(
                sessionId,
                LAST_REQUEST_NUMBER,
                Math.max(sessions.get(sessionId, LAST_REQUEST_NUMBER), venueRequestNumber));
        sessions.set(sessionId, SessionTable.LAST_ANSWERED_NUMBER, venueRequestNumber);
        sessions.setFlag(sessionId, IS_DETACHED, false);
        if (state.layers.getSessionLayer(sessionId).completeReset(sessionId)) {
            sessions.setFlag(sessionId, IS_RESYNC_REQUESTED, false);
        } else if (sessions.isSet(sessionId, IS_RESYNC_REQUESTED)) {
            sessions.setFlag(sessionId, IS_RESYNC_REQUESTED, false);
            services.alarms().endBreak(sessionId);
            notifier.notifyReconnection(sessionId);
        }
        if (sessions.isSet(sessionId, IS_CLOSING)) {
            sessionOrders.finishClosing(sessionId);
        }
    }

    private void detachSession(int sessionId) {
        sessions.setFlag(sessionId, IS_DETACHING, true);
        markDetached(sessionId);
        continueDetach(sessionId);
    }

    private void markDetached(int sessionId) {
        sessions.setFlag(sessionId, IS_DETACHED, true);
        sessions.setFlag(sessionId, SessionTable.IS_DOWN, true);
        services.alarms().raiseSessionDown(sessionId);
        notifier.notifyChange(sessionId);
    }

    private void continueDetach(int sessionId) {
        SessionLayer layer = state.layers.getSessionLayer(sessionId);
        int orderCount = sessionOrders.finishOrders(sessionId, MAX_ROWS_PER_STEP, order -> {
            layer.recordDetachedOrder(order);
            carriedExposure.carryOrder(order);
        });
        if (orderCount == MAX_ROWS_PER_STEP) {
            return;
        }
        sessionOrders.retireRequests(sessionId, Long.MAX_VALUE, MAX_ROWS_PER_STEP);
        if (!sessions.isSet(sessionId, SessionTable.UNANSWERED_COUNT)) {
            sessions.setFlag(sessionId, IS_DETACHING, false);
            sessionOrders.finishClosing(sessionId);
        }
    }

    private int[] findSessions(int venueId, Column... anyFlag) {
        return sessions.streamIds()
                .filter(sessionId -> sessions.get(sessionId, SessionTable.VENUE_ID) == venueId
                        && Stream.of(anyFlag).anyMatch(flag -> sessions.isSet(sessionId, flag)))
                .toArray();
    }
}
