package com.rakestone.engine.venue;

import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.state.RestoreStatus;
import com.rakestone.engine.state.RestoredSessionTable;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;

/** Ends a backup's orders without their venue's reports, whose IDs a lost replace may have changed. */
public final class RestoredSessions {
    private final EngineServices services;
    private final State state;
    private final SessionOrders sessionOrders;

    public RestoredSessions(EngineServices services) {
        this.services = services;
        state = services.state();
        sessionOrders = new SessionOrders(services);
    }

    /** Returns whether the session may still have requests and orders of the backup. */
    public boolean isReplaying(int sessionId) {
        return RestoreStatus.isRestoredSession(state, sessionId)
                && state.sessions.isSet(sessionId, SessionTable.IS_RESYNC_REQUESTED);
    }

    /** Precedes the opening of a lost day. The group admits no order before each venue has confirmed its cancels. */
    public void endTradingDay() {
        state.sessions.streamIds().forEach(sessionId -> {
            if (isReplaying(sessionId)) {
                endOrders(sessionId, Reason.DAY_EXPIRED);
                state.sessions.setFlag(sessionId, SessionTable.IS_CLOSING, false);
            }
            // A paused session may have waited for this day.
            state.sessions.markChanged(sessionId);
        });
    }

    /** Only the first call for a session counts, because no order is sent until the restore is confirmed. */
    public void recordCanceledOrders(int sessionId) {
        if (!RestoreStatus.isRestoredSession(state, sessionId)
                || state.restoredSessions.getValue(sessionId, RestoredSessionTable.CANCEL_TIME_NS) != 0) {
            return;
        }
        state.restoredSessions.setValue(sessionId, RestoredSessionTable.CANCEL_TIME_NS, services.context().wallClockNs);
        if (isReplaying(sessionId)) {
            endOrders(sessionId, Reason.VENUE_BREAK);
            new SessionResets(services).abandonOrders(sessionId);
            sessionOrders.finishClosing(sessionId);
        }
    }

    public void clearProgress() {
        state.restoredSessions.deleteAllRows();
        state.recoveredCounts.deleteAllRows();
        state.importableDays.listIds().forEach(state.importableDays::removeId);
        state.sessions.streamIds().forEach(state.sessions::markChanged);
    }

    private void endOrders(int sessionId, Reason reason) {
        state.backlog.numberAllRequests(sessionId);
        sessionOrders.retireRequests(sessionId, Long.MAX_VALUE, Integer.MAX_VALUE);
        sessionOrders.finishOrders(
                sessionId,
                Integer.MAX_VALUE,
                order -> services.lifecycle().endOrder(order, EventType.CANCELED, reason));
    }
}
