package com.rakestone.engine.order;

import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.PermissionTable;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import java.util.BitSet;
import java.util.stream.IntStream;

/** Sends SESSION_DOWN and SESSION_UP to each strategy that has an account routed through the session. A pool is down while all its members are. */
public final class SessionNotifier {
    private final State state;
    private final EventPublisher events;

    public SessionNotifier(State state, EventPublisher events) {
        this.state = state;
        this.events = events;
    }

    /** Follows each entry that may have opened, closed or detached {@code sessionId}. */
    public void notifyChange(int sessionId) {
        announceChange(sessionId, false);
    }

    /** The events of a day start with the outages that continue from the previous one. */
    public void notifyNewDay() {
        state.sessions.streamIds().forEach(sessionId -> recordAnnouncement(sessionId, false));
        // A restore resets every session before a strategy can log on.
        if (!state.group.isSet(GroupTable.IS_RESTORING)) {
            state.sessions.streamIds().forEach(this::notifyChange);
        }
    }

    /** Also follows the end of a break. A session that is still down is announced at its reconnection. */
    public void notifyReconnection(int sessionId) {
        announceChange(sessionId, state.sessions.getRoutedSessionId(sessionId) == sessionId);
    }

    void notifyBreak(int sessionId) {
        announceChange(sessionId, false);
    }

    /** {@code endsOutage} stands in for the latest event if that was published under an earlier version. */
    private void announceChange(int sessionId, boolean endsOutage) {
        SessionTable sessions = state.sessions;
        int routedId = sessions.getRoutedSessionId(sessionId);
        state.pools.updateMember(sessionId);
        boolean isDown = sessions.isSet(sessionId, SessionTable.POOL_ID)
                ? state.pools.isPoolDown(routedId)
                : sessions.isSet(sessionId, SessionTable.HAS_BREAK) || sessions.isSet(sessionId, SessionTable.IS_DOWN);
        boolean wasDown = sessions.isSet(routedId, SessionTable.IS_ANNOUNCED_DOWN)
                || (endsOutage && !sessions.isSet(routedId, SessionTable.IS_ANNOUNCED_UP));
        recordAnnouncement(routedId, isDown);
        if (isDown != wasDown) {
            publishEvents(routedId, isDown ? EventType.SESSION_DOWN : EventType.SESSION_UP);
        }
    }

    private void recordAnnouncement(int sessionId, boolean isDown) {
        state.sessions.setFlag(sessionId, SessionTable.IS_ANNOUNCED_DOWN, isDown);
        state.sessions.setFlag(sessionId, SessionTable.IS_ANNOUNCED_UP, !isDown);
    }

    private void publishEvents(int sessionId, EventType type) {
        if (state.group.getTradingDay() == 0) {
            return;
        }
        int venueId = state.sessions.getInt(sessionId, SessionTable.VENUE_ID);
        PermissionTable permissions = state.permissions;
        BitSet routedAccountIds = IntStream.range(0, state.accounts.size())
                .filter(accountId -> state.routes.findSessionId(accountId, venueId) == sessionId)
                .collect(BitSet::new, BitSet::set, BitSet::or);
        state.strategies
                .streamIds()
                .filter(strategyId -> permissions
                        .streamStrategyRows(strategyId)
                        .anyMatch(row -> routedAccountIds.get(permissions.getInt(row, PermissionTable.ACCOUNT_ID))))
                .forEach(strategyId -> {
                    Event event = events.prepareEvent(type, 0, Reason.NONE);
                    event.venueId = venueId;
                    events.publishEvent(strategyId, event);
                });
    }
}
