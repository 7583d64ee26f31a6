package com.rakestone.engine.order;

import com.rakestone.engine.state.PermissionTable;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.Rule;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;

/** Sends SESSION_DOWN and SESSION_UP to each strategy that has an account routed through the session. */
public final class SessionNotifier {
    private final State state;
    private final EventPublisher events;

    public SessionNotifier(State state, EventPublisher events) {
        this.state = state;
        this.events = events;
    }

    public void notifyDisconnection(int sessionId) {
        publishEvents(sessionId, EventType.SESSION_DOWN);
    }

    public void notifyReconnection(int sessionId) {
        if (!state.sessions.isSet(sessionId, SessionTable.HAS_BREAK)
                || !state.group.isActive(Rule.SESSION_UP_AFTER_BREAK)) {
            publishEvents(sessionId, EventType.SESSION_UP);
        }
    }

    /** A session that is still down is announced at its reconnection. */
    public void notifyBreakEnd(int sessionId) {
        if (!state.sessions.isSet(sessionId, SessionTable.IS_DOWN)
                && state.group.isActive(Rule.SESSION_UP_AFTER_BREAK)) {
            publishEvents(sessionId, EventType.SESSION_UP);
        }
    }

    void notifyBreak(int sessionId) {
        if (!state.sessions.isSet(sessionId, SessionTable.IS_DOWN)
                && state.group.isActive(Rule.SESSION_DOWN_AT_BREAK)) {
            publishEvents(sessionId, EventType.SESSION_DOWN);
        }
    }

    private void publishEvents(int sessionId, EventType type) {
        if (state.group.getTradingDay() == 0) {
            return;
        }
        int venueId = state.sessions.getInt(sessionId, SessionTable.VENUE_ID);
        PermissionTable permissions = state.permissions;
        permissions
                .streamRows()
                .filter(row -> state.routes.findSessionId(permissions.getInt(row, PermissionTable.ACCOUNT_ID), venueId)
                        == sessionId)
                .map(row -> permissions.getInt(row, PermissionTable.STRATEGY_ID))
                .distinct()
                .forEach(strategyId -> {
                    Event event = events.prepareEvent(type, 0, Reason.NONE);
                    event.venueId = venueId;
                    events.publishEvent(strategyId, event);
                });
    }
}
