package com.rakestone.engine.fix;

import static com.rakestone.engine.fix.SequencedSessionTable.IS_STANDING_BY;
import static com.rakestone.engine.fix.SequencedSessionTable.LAST_MOVE_CHECK_NUMBER;
import static com.rakestone.engine.fix.SequencedSessionTable.LAST_OPEN_TIME_NS;

import com.rakestone.engine.api.OutboundQueue.Phase;
import com.rakestone.engine.api.VenueQueue;
import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.order.SessionNotifier;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.RequestTable;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.sbe.InboundType;
import java.util.concurrent.TimeUnit;

/**
 * A spare session takes the orders that have no slot while its main session cannot log on, as when a frozen primary
 * holds the venue's only connection. It is logged on only while it is needed, or that primary would hold it too.
 */
final class SpareSessions {
    /** A takeover after a crash logs on within this time. */
    private static final long BLOCKED_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(100);

    /** An idle spare logs on this often, to fetch trade cancels and to show that it works. */
    private static final long CHECK_INTERVAL_NS = TimeUnit.SECONDS.toNanos(60);

    /** With the delay of the next timer entry, this is under a second. */
    private static final long BUST_POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(700);

    /** A frozen host keeps a logon, so a polling spare is logged out this many times as long as a recovery takes. */
    private static final int IDLE_TIME_FACTOR = 100;

    private final FixServices fix;
    private final EngineServices services;
    private final State state;
    private final SessionTable sessions;
    private final SequencedSessionTable layers;
    private final Connections connections;
    private final Slots slots;
    private final SessionNotifier notifier;

    SpareSessions(FixServices fix, Connections connections) {
        this.fix = fix;
        services = fix.services;
        this.connections = connections;
        state = fix.state;
        sessions = state.sessions;
        layers = fix.sequencedSessions;
        slots = fix.slots;
        notifier = new SessionNotifier(state, services.events());
    }

    /** Self-trade checks file a spare's orders under its main session, so a spare keeps that session for life. */
    void pairSessions(int spareId, int mainId) {
        if (mainId == 0 || mainId == sessions.get(spareId, SessionTable.MAIN_SESSION_ID)) {
            return;
        }
        long endOfDayRequestCount = sessions.get(spareId, SessionTable.IS_CLOSING);
        if (sessions.isSet(spareId, SessionTable.MAIN_SESSION_ID)
                || layers.isSet(spareId, SequencedSessionTable.LAST_REQUEST_DAY)
                || sessions.get(spareId, SessionTable.UNANSWERED_COUNT) > endOfDayRequestCount
                || mainId == spareId
                || !sessions.isConfigured(mainId)
                || sessions.isSet(mainId, SessionTable.MAIN_SESSION_ID)
                || sessions.get(mainId, SessionTable.VENUE_ID) != sessions.get(spareId, SessionTable.VENUE_ID)) {
            services.alarms()
                    .raiseMalformedEntry(sessions.describeSession(spareId) + " cannot become the spare of session "
                            + mainId + "; a spare needs an unused session ID at the same venue");
            return;
        }
        sessions.set(spareId, SessionTable.MAIN_SESSION_ID, mainId);
        sessions.set(mainId, SessionTable.SPARE_SESSION_ID, spareId);
    }

    /** Wakes or logs out the spare that {@code sessionId} is or has, if any. */
    void updateStandby(int sessionId) {
        int spareId = getSpareId(sessionId);
        if (!fix.isFixSession(spareId)) {
            return;
        }
        boolean isNeeded = isNeeded(spareId);
        Phase phase = layers.getPhase(spareId);
        if (!isNeeded && phase == Phase.OPEN) {
            connections.logOut(spareId);
        }
        layers.setFlag(spareId, IS_STANDING_BY, !isNeeded && phase != Phase.LOGON_SENT && phase != Phase.RECOVERING);
    }

    /** A poll for busts ends as soon as its session is open, because a frozen primary would keep that logon. */
    void observeMessage(int sessionId, InboundMessage message) {
        if (!sessions.isSet(sessionId, SessionTable.MAIN_SESSION_ID)) {
            return;
        }
        if (message.isExecution()) {
            layers.set(sessionId, SequencedSessionTable.LAST_EXECUTION_DAY, state.group.getTradingDay());
        } else if (message.type == InboundType.HEARTBEAT && mayGetBusts(sessionId)) {
            updateStandby(sessionId);
        }
    }

    /** Moves the waiting orders of the pair that {@code sessionId} belongs to, if only the other session can send. */
    void moveWaitingOrders(int sessionId) {
        int spareId = getSpareId(sessionId);
        int mainId = sessions.getInt(spareId, SessionTable.MAIN_SESSION_ID);
        if (state.isDivertedToSpare(mainId)) {
            moveOrders(mainId, spareId);
        } else if (sessions.isSet(spareId, SessionTable.SPARE_ORDER_COUNT) && mayReturnOrders(spareId, mainId)) {
            moveOrders(spareId, mainId);
        }
    }

    private boolean mayReturnOrders(int spareId, int mainId) {
        return layers.getPhase(spareId) != Phase.OPEN
                && fix.isFixSession(mainId)
                && layers.getPhase(mainId) == Phase.OPEN
                && !sessions.isSet(mainId, SessionTable.IS_DOWN)
                && !sessions.isSet(mainId, SessionTable.IS_DETACHED)
                && !sessions.isRetired(mainId)
                && slots.isSlotHistoryComplete(mainId)
                && state.group.isSet(GroupTable.IS_DAY_OPEN);
    }

    private void moveOrders(int sourceId, int targetId) {
        if (sessions.isSet(sourceId, SessionTable.IS_DETACHING)) {
            return;
        }
        long lastNumber =
                Math.max(layers.get(sourceId, LAST_MOVE_CHECK_NUMBER), slots.getLastPossiblySentNumber(sourceId));
        for (long number = state.requests.findNextNumber(sourceId, lastNumber);
                number != VenueQueue.NO_REQUEST;
                number = state.requests.findNextNumber(sourceId, number)) {
            layers.set(sourceId, LAST_MOVE_CHECK_NUMBER, number);
            int request = state.requests.findRow(sourceId, number);
            int order = state.requests.getInt(request, RequestTable.ORDER);
            if (state.requests.getInt(request, RequestTable.KIND) == RequestTable.NEW
                    || state.orders.getInt(order, OrderTable.SESSION_ID) == targetId) {
                services.lifecycle().moveRequest(request, sourceId, targetId);
            }
        }
    }

    /** While its main session is down, a venue takes orders exactly while the spare is open. */
    void announceAvailability(int sessionId) {
        if (sessions.isSet(sessionId, SessionTable.MAIN_SESSION_ID)) {
            notifier.notifyChange(sessionId);
        }
    }

    boolean isPaired(int sessionId) {
        return getSpareId(sessionId) != 0;
    }

    private int getSpareId(int sessionId) {
        return sessions.isSet(sessionId, SessionTable.MAIN_SESSION_ID)
                ? sessionId
                : sessions.getInt(sessionId, SessionTable.SPARE_SESSION_ID);
    }

    private boolean isNeeded(int spareId) {
        long idleTimeNs = services.context().journalTimeNs - layers.get(spareId, LAST_OPEN_TIME_NS);
        return isBlocked(sessions.getInt(spareId, SessionTable.MAIN_SESSION_ID))
                || sessions.isSet(spareId, SessionTable.UNANSWERED_COUNT)
                || sessions.isSet(spareId, SessionTable.SPARE_ORDER_COUNT)
                || sessions.isSet(spareId, SessionTable.IS_DOWN)
                || !slots.isSlotHistoryComplete(spareId)
                || slots.isDailyResetDue(spareId)
                || layers.isSet(spareId, SequencedSessionTable.IS_RESET_PENDING)
                || !layers.isSet(spareId, SequencedSessionTable.CONFIRMED_SLOT)
                || (layers.getPhase(spareId) != Phase.OPEN && idleTimeNs >= computeIdleIntervalNs(spareId));
    }

    private long computeIdleIntervalNs(int spareId) {
        long minIdleTimeNs = IDLE_TIME_FACTOR * layers.get(spareId, SequencedSessionTable.RECOVERY_DURATION_NS);
        return mayGetBusts(spareId)
                ? Math.min(CHECK_INTERVAL_NS, Math.max(BUST_POLL_INTERVAL_NS, minIdleTimeNs))
                : CHECK_INTERVAL_NS;
    }

    /** No order is checked against a position while the day is closed. */
    private boolean mayGetBusts(int spareId) {
        int executionDay = layers.getInt(spareId, SequencedSessionTable.LAST_EXECUTION_DAY);
        return executionDay != 0
                && state.group.isSet(GroupTable.IS_DAY_OPEN)
                && (executionDay == state.group.getTradingDay()
                        || executionDay == state.group.getInt(GroupTable.PREVIOUS_TRADING_DAY));
    }

    private boolean isBlocked(int mainId) {
        return fix.isFixSession(mainId)
                && (layers.isSet(mainId, SequencedSessionTable.HAS_SEARCH_BACKLOG)
                        || (layers.getPhase(mainId) != Phase.OPEN
                                && services.context().journalTimeNs - layers.get(mainId, LAST_OPEN_TIME_NS)
                                        >= BLOCKED_TIMEOUT_NS));
    }
}
