package com.rakestone.engine.fix;

import static com.rakestone.engine.fix.SequencedSessionTable.IS_STANDING_BY;
import static com.rakestone.engine.fix.SequencedSessionTable.LAST_OPEN_TIME_NS;

import com.rakestone.engine.api.OutboundQueue.Phase;
import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.SessionPools;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.venue.SessionHandler;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.sbe.InboundType;
import java.util.concurrent.TimeUnit;

/**
 * Logs a pool's standby on only while it is needed. A frozen host keeps the logon of every session that it has open, so
 * the next primary can use only one that was logged out.
 */
final class StandbyLogons {
    /** A takeover after a crash logs on within this time. */
    private static final long BLOCKED_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(100);

    /** An idle standby logs on this often, to fetch trade cancels and to show that it works. */
    private static final long CHECK_INTERVAL_NS = TimeUnit.SECONDS.toNanos(60);

    /** With the delay of the next timer entry, this is under a second. */
    private static final long BUST_POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(700);

    /** A frozen host keeps a logon, so a polling standby is logged out this many times as long as a recovery takes. */
    private static final int IDLE_TIME_FACTOR = 100;

    private final FixServices fix;
    private final EngineServices services;
    private final State state;
    private final SessionTable sessions;
    private final SequencedSessionTable layers;
    private final Connections connections;
    private final Slots slots;
    private final SessionHandler sessionHandler;

    StandbyLogons(FixServices fix, SessionHandler sessionHandler, Connections connections) {
        this.sessionHandler = sessionHandler;
        this.fix = fix;
        services = fix.services;
        this.connections = connections;
        state = fix.state;
        sessions = state.sessions;
        layers = fix.sequencedSessions;
        slots = fix.slots;
    }

    /** Wakes or logs out the standbys in the pool of {@code sessionId}. A former standby connects again. */
    void updateStandbys(int sessionId) {
        if (!state.pools.isStandby(sessionId)) {
            layers.setFlag(sessionId, IS_STANDING_BY, false);
        }
        for (int memberId = state.pools.getFirstMemberId(sessionId);
                memberId != 0 && state.pools.isStandby(memberId);
                memberId = state.pools.getNextMemberId(memberId)) {
            if (fix.isFixSession(memberId)) {
                updateStandby(memberId);
            }
        }
    }

    private void updateStandby(int standbyId) {
        boolean isNeeded = isNeeded(standbyId);
        Phase phase = layers.getPhase(standbyId);
        if (!isNeeded && phase == Phase.OPEN) {
            connections.logOut(standbyId);
            sessionHandler.updatePoolMember(standbyId);
        }
        layers.setFlag(standbyId, IS_STANDING_BY, !isNeeded && phase != Phase.LOGON_SENT && phase != Phase.RECOVERING);
    }

    /** A poll for busts ends as soon as its session is open, because a frozen primary would keep that logon. */
    void observeMessage(int sessionId, InboundMessage message) {
        if (!state.pools.isStandby(sessionId)) {
            return;
        }
        if (message.isExecution()) {
            layers.set(sessionId, SequencedSessionTable.LAST_EXECUTION_DAY, state.group.getTradingDay());
        } else if (message.type == InboundType.HEARTBEAT && mayGetBusts(sessionId)) {
            updateStandby(sessionId);
        }
    }

    private boolean isNeeded(int standbyId) {
        long idleTimeNs = services.context().journalTimeNs - layers.get(standbyId, LAST_OPEN_TIME_NS);
        return isPoolBlocked(standbyId)
                || sessions.isSet(standbyId, SessionTable.UNANSWERED_COUNT)
                || sessions.isSet(standbyId, SessionTable.OPEN_ORDER_COUNT)
                || sessions.isSet(standbyId, SessionTable.IS_DOWN)
                || !slots.isSlotHistoryComplete(standbyId)
                || slots.isDailyResetDue(standbyId)
                || layers.isSet(standbyId, SequencedSessionTable.IS_RESET_PENDING)
                || !layers.isSet(standbyId, SequencedSessionTable.CONFIRMED_SLOT)
                || (layers.getPhase(standbyId) != Phase.OPEN && idleTimeNs >= computeIdleIntervalNs(standbyId));
    }

    private long computeIdleIntervalNs(int standbyId) {
        long minIdleTimeNs = IDLE_TIME_FACTOR * layers.get(standbyId, SequencedSessionTable.RECOVERY_DURATION_NS);
        return mayGetBusts(standbyId)
                ? Math.min(CHECK_INTERVAL_NS, Math.max(BUST_POLL_INTERVAL_NS, minIdleTimeNs))
                : CHECK_INTERVAL_NS;
    }

    /** No order is checked against a position while the day is closed. */
    private boolean mayGetBusts(int standbyId) {
        int executionDay = layers.getInt(standbyId, SequencedSessionTable.LAST_EXECUTION_DAY);
        return executionDay != 0
                && state.group.isSet(GroupTable.IS_DAY_OPEN)
                && (executionDay == state.group.getTradingDay()
                        || executionDay == state.group.getInt(GroupTable.PREVIOUS_TRADING_DAY));
    }

    private boolean isPoolBlocked(int standbyId) {
        SessionPools pools = state.pools;
        for (int memberId = pools.getFirstMemberId(standbyId);
                memberId != 0;
                memberId = pools.getNextMemberId(memberId)) {
            if (pools.isActive(memberId) && !isBlocked(memberId)) {
                return false;
            }
        }
        return true;
    }

    /** Returns whether the session cannot send, for more than the time of a logon. */
    boolean isBlocked(int sessionId) {
        if (!fix.isFixSession(sessionId)) {
            return false;
        }
        long closedTimeNs = services.context().journalTimeNs - layers.get(sessionId, LAST_OPEN_TIME_NS);
        return layers.isSet(sessionId, SequencedSessionTable.HAS_SEARCH_BACKLOG)
                || sessions.isSet(sessionId, SessionTable.IS_DOWN)
                || sessions.isSet(sessionId, SessionTable.HAS_BREAK)
                || (layers.getPhase(sessionId) != Phase.OPEN && closedTimeNs >= BLOCKED_TIMEOUT_NS);
    }
}
