package com.rakestone.engine.admin;

import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Keeps a session that the topology omits logged on while its venue accepts it, because a venue reports a bust only
 * to the session of its fill. See journal/retired-sessions.md.
 */
final class SessionRetirement {
    private final State state;
    private final SessionTable sessions;
    private final EngineServices services;

    SessionRetirement(EngineServices services) {
        this.services = services;
        state = services.state();
        sessions = state.sessions;
    }

    /**
     * Retires or removes a session that the new topology omits. One that never had a report has no fill to bust. A
     * retired session stays retired, even if a ledger loss has since reset its report sequence.
     */
    void omitSession(int sessionId) {
        if (sessions.isRetired(sessionId)) {
            return;
        }
        if (sessions.isSet(sessionId, SessionTable.LAST_REPORT_SEQUENCE)) {
            sessions.set(sessionId, SessionTable.RETIREMENT_DAY, state.group.getTradingDay());
            sessions.set(sessionId, SessionTable.FIRST_UNKNOWN_NUMBER, 0);
        } else {
            sessions.removeId(sessionId);
        }
    }

    /**
     * Removes the venue's retired sessions that have an alarm, and returns their number. While another of its sessions
     * is down or closing, the venue may merely have an outage, so none is removed.
     */
    int removeFailedSessions(int venueId) {
        IntPredicate isOfVenue = sessionId -> sessions.getInt(sessionId, SessionTable.VENUE_ID) == venueId;
        boolean mayHaveOutage = sessions.streamTopologyIds()
                .filter(isOfVenue)
                .anyMatch(sessionId -> sessions.isSet(sessionId, SessionTable.IS_DOWN)
                        || sessions.isSet(sessionId, SessionTable.IS_CLOSING));
        return mayHaveOutage
                ? 0
                : removeFailedSessions(sessions.streamRetiredIds().filter(isOfVenue));
    }

    private int removeFailedSessions(IntStream retiredIds) {
        int[] sessionIds = retiredIds
                .filter(sessionId -> sessions.isSet(sessionId, SessionTable.IS_DOWN)
                        || sessions.isSet(sessionId, SessionTable.HAS_BREAK))
                .toArray();
        for (int sessionId : sessionIds) {
            services.alarms().endBreak(sessionId);
            sessions.removeId(sessionId);
        }
        if (sessionIds.length > 0) {
            PoolChanges.replaceMembers(services, sessions.listPoolMembers());
            services.output().onReferenceDataChanged(state.copyReferenceData());
        }
        return sessionIds.length;
    }
}
