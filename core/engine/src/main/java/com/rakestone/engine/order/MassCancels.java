package com.rakestone.engine.order;

import static com.rakestone.engine.state.MassCancelTable.EARLIEST_TIME_NS;
import static com.rakestone.engine.state.MassCancelTable.SCOPES;
import static com.rakestone.engine.state.MassCancelTable.START_TIME_NS;
import static com.rakestone.engine.state.MassCancelTable.TRANSIT_DEADLINE_NS;
import static com.rakestone.engine.state.MassCancelTable.WAIT_DEADLINE_NS;
import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.api.VenueQueue;
import com.rakestone.engine.state.EntryContext;
import com.rakestone.engine.state.HaltTable;
import com.rakestone.engine.state.MassCancelTable;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.RequestTable;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.protocol.sbe.HaltScope;
import com.rakestone.protocol.sbe.Reason;
import java.util.concurrent.TimeUnit;

/**
 * Decides when a session's layer sends its venue's mass cancel. Each order keeps its own queued cancel, which waits
 * meanwhile, and is dropped only if the venue reports the order's end. So a mass cancel that is refused, ignored or lost
 * needs no recovery. See journal/mass-cancel.md.
 */
public final class MassCancels {
    /** The venue can cancel all orders of the session, and no other. */
    public static final int SESSION_SCOPE = 1;

    /** The venue can cancel the session's orders in one symbol. */
    public static final int SYMBOL_SCOPE = 2;

    /** The venue cancels the orders of all the group's sessions there, which only a kill of the firm or the venue may do. */
    public static final int FIRM_SCOPE = 4;

    // The results of pollMassCancel that are no symbol ID.
    public static final int WHOLE_SESSION = -1;
    public static final int NONE = -2;

    /** A mass cancel takes two messages and a round trip, which fewer single cancels do not need. */
    private static final int MIN_CANCEL_COUNT = 4;

    private static final long MAX_WAIT_NS = TimeUnit.MILLISECONDS.toNanos(500);

    // The intervals after a mass cancel that has ended an order, that has not, and that the venue has refused.
    private static final long SUCCESS_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long RETRY_INTERVAL_NS = TimeUnit.SECONDS.toNanos(5);
    private static final long REFUSAL_INTERVAL_NS = TimeUnit.MINUTES.toNanos(1);

    /** A venue rejects an older message. */
    private static final long MAX_MESSAGE_AGE_NS = TimeUnit.MINUTES.toNanos(3);

    private final State state;
    private final MassCancelTable rows;
    private final OrderTable orders;
    private final RequestTable requests;
    private final EntryContext context;
    private final OrderLifecycle lifecycle;
    private final Kills kills;

    MassCancels(State state, EntryContext context, OrderLifecycle lifecycle, Kills kills) {
        this.state = state;
        this.context = context;
        this.lifecycle = lifecycle;
        this.kills = kills;
        rows = state.massCancels;
        orders = state.orders;
        requests = state.requests;
    }

    /** Starts a connection, which has no scope. The venue may lack the previous connection's mass cancel. */
    public void clearScopes(int sessionId) {
        int row = findRow(sessionId);
        if (row != NO_ROW) {
            rows.set(row, SCOPES, 0);
            rows.set(row, WAIT_DEADLINE_NS, 0);
            rows.set(row, EARLIEST_TIME_NS, 0);
        }
    }

    public void addScope(int sessionId, int scope) {
        int row = rows.findOrInsertRow(sessionId, 0);
        rows.set(row, SCOPES, rows.get(row, SCOPES) | scope);
    }

    public boolean isEnabled(int sessionId) {
        return rows.isSet(findRow(sessionId), SCOPES);
    }

    public boolean canCancelSession(int sessionId) {
        return (rows.get(findRow(sessionId), SCOPES) & SESSION_SCOPE) != 0;
    }

    /** Returns whether {@code request} is a cancel of a kill or bulk cancel. */
    public boolean isBulkCancel(int request) {
        return requests.getInt(request, RequestTable.KIND) == RequestTable.CANCEL
                && isBulkReason(orders.getCancelReason(requests.getInt(request, RequestTable.ORDER)));
    }

    /** Returns whether the venue has canceled the order of {@code cancel}, an unsent bulk cancel. */
    public boolean isObsoleteCancel(int cancel) {
        int order = requests.getInt(cancel, RequestTable.ORDER);
        return !orders.isSet(order, OrderTable.IS_OPEN) && orders.getOpenQuantity(order) > 0;
    }

    /** Removes an obsolete cancel without an event. */
    public void dropCancel(int sessionId, int cancel) {
        int row = findRow(sessionId);
        rows.set(
                row,
                EARLIEST_TIME_NS,
                Math.min(rows.get(row, EARLIEST_TIME_NS), rows.get(row, START_TIME_NS) + SUCCESS_INTERVAL_NS));
        lifecycle.retireRequest(cancel);
    }

    /**
     * Returns the symbol ID or {@link #WHOLE_SESSION} if the layer must number a mass cancel now, and otherwise
     * {@link #NONE}. The venue processes it between the sent requests and all others, so it covers no later order.
     *
     * @param cancel the bulk cancel that is the session's first unsent request
     */
    public int pollMassCancel(int sessionId, int cancel) {
        int row = findRow(sessionId);
        if (context.journalTimeNs < rows.get(row, EARLIEST_TIME_NS)
                || state.sessions.get(sessionId, SessionTable.UNANSWERED_CANCEL_COUNT) < MIN_CANCEL_COUNT) {
            return NONE;
        }
        int target = selectTarget(sessionId, row, cancel);
        if (target != NONE) {
            startMassCancel(row);
        }
        return target;
    }

    /**
     * Returns whether the layer of an open session must number a mass cancel of {@link #WHOLE_SESSION} now, because it also
     * ends the killed orders of a session that cannot send, such as one whose logon a frozen host keeps.
     */
    public boolean pollFirmCancel(int sessionId) {
        int row = findRow(sessionId);
        if (!hasScope(row, FIRM_SCOPE)
                || context.journalTimeNs < rows.get(row, EARLIEST_TIME_NS)
                || !isVenueKilled(sessionId)) {
            return false;
        }
        SessionTable sessions = state.sessions;
        boolean isNeeded = sessions.streamIds()
                .anyMatch(
                        id -> sessions.get(id, SessionTable.VENUE_ID) == sessions.get(sessionId, SessionTable.VENUE_ID)
                                && sessions.isSet(id, SessionTable.OPEN_ORDER_COUNT)
                                && !state.layers.getSessionLayer(id).isOpen(id));
        if (isNeeded) {
            startMassCancel(row);
        }
        return isNeeded;
    }

    /** Returns whether a venue may still get a mass cancel that would end another session's later orders. 0 is every venue. */
    public boolean isFirmCancelInTransit(int venueId) {
        return rows.streamRows()
                .anyMatch(row -> context.journalTimeNs < rows.get(row, TRANSIT_DEADLINE_NS)
                        && (venueId == 0
                                || state.sessions.get(rows.getInt(row, MassCancelTable.OWNER), SessionTable.VENUE_ID)
                                        == venueId));
    }

    private void startMassCancel(int row) {
        rows.set(row, START_TIME_NS, context.journalTimeNs);
        rows.set(row, WAIT_DEADLINE_NS, context.journalTimeNs + MAX_WAIT_NS);
        rows.set(row, EARLIEST_TIME_NS, context.journalTimeNs + RETRY_INTERVAL_NS);
        if (hasScope(row, FIRM_SCOPE)) {
            rows.set(row, TRANSIT_DEADLINE_NS, context.journalTimeNs + MAX_MESSAGE_AGE_NS);
        }
    }

    /** Returns whether the session's first unsent bulk cancel, and so each later request, must wait. */
    public boolean isAwaitingVenue(int sessionId) {
        return context.journalTimeNs < rows.get(findRow(sessionId), WAIT_DEADLINE_NS);
    }

    /** The venue has read the latest mass cancel. */
    public void recordProcessing(int sessionId) {
        int row = findRow(sessionId);
        if (row != NO_ROW) {
            rows.set(row, WAIT_DEADLINE_NS, 0);
            rows.set(row, TRANSIT_DEADLINE_NS, 0);
        }
    }

    public void recordRefusal(int sessionId) {
        if (isEnabled(sessionId)) {
            recordProcessing(sessionId);
            rows.set(findRow(sessionId), EARLIEST_TIME_NS, context.journalTimeNs + REFUSAL_INTERVAL_NS);
        }
    }

    /** Returns the reason for an open order that the venue has canceled without a cause, and before any sent cancel. */
    public Reason selectEndReason(int order) {
        if (!isEnabled(orders.getInt(order, OrderTable.SESSION_ID))) {
            return Reason.VENUE_UNSOLICITED;
        }
        if (orders.isSet(order, OrderTable.CANCEL_REASON)) {
            Reason intent = lifecycle.getCancelIntent(order);
            return orders.getCancelReason(order) == Reason.CANCEL_REQUESTED && intent != Reason.NONE
                    ? intent
                    : orders.getCancelReason(order);
        }
        return kills.isAwaitingCancel(order) ? Reason.KILL_SWITCH : Reason.VENUE_UNSOLICITED;
    }

    private int selectTarget(int sessionId, int row, int cancel) {
        int symbolId = state.getSymbolId(requests.getInt(cancel, RequestTable.ORDER));
        if ((hasScope(row, SESSION_SCOPE | FIRM_SCOPE) && isVenueKilled(sessionId))
                || (hasScope(row, SESSION_SCOPE) && hasOnlyCanceledOrders(sessionId, row, cancel))) {
            return WHOLE_SESSION;
        }
        return hasScope(row, SYMBOL_SCOPE) && isKilled(HaltScope.SYMBOL, symbolId) ? symbolId : NONE;
    }

    private boolean hasScope(int row, int scopes) {
        return (rows.get(row, SCOPES) & scopes) != 0;
    }

    private boolean isVenueKilled(int sessionId) {
        return isKilled(HaltScope.FIRM, 0)
                || isKilled(HaltScope.VENUE, state.sessions.getInt(sessionId, SessionTable.VENUE_ID));
    }

    private boolean isKilled(HaltScope scope, int targetId) {
        return state.halts.isSet(state.halts.findRow(scope.value(), targetId), HaltTable.IS_KILL);
    }

    /** Returns whether each open order of the session has a pending cancel, or is unsent. */
    private boolean hasOnlyCanceledOrders(int sessionId, int row, int cancel) {
        SessionTable sessions = state.sessions;
        long openCount = sessions.get(sessionId, SessionTable.OPEN_ORDER_COUNT);
        if (sessions.get(sessionId, SessionTable.UNANSWERED_COUNT) + sessions.get(sessionId, SessionTable.BACKLOG_COUNT)
                < openCount) {
            return false;
        }
        // The count reads every request of the session, so it must not precede each cancel.
        rows.set(row, EARLIEST_TIME_NS, context.journalTimeNs + SUCCESS_INTERVAL_NS);
        long coveredCount = state.backlog.countRequests(sessionId, (kind, order, argument) -> isCovered(kind, order));
        for (long number = requests.findNextNumber(sessionId, 0);
                number != VenueQueue.NO_REQUEST;
                number = requests.findNextNumber(sessionId, number)) {
            int request = requests.findRow(sessionId, number);
            int kind = requests.getInt(request, RequestTable.KIND);
            if ((kind == RequestTable.CANCEL || number > requests.getNumber(cancel))
                    && isCovered(kind, requests.getInt(request, RequestTable.ORDER))) {
                coveredCount++;
            }
        }
        return coveredCount == openCount;
    }

    /** For a cancel or an unsent request. An order has at most one cancel, so it counts at most once. */
    private boolean isCovered(int kind, int order) {
        return kind == RequestTable.CANCEL
                ? orders.isSet(order, OrderTable.IS_OPEN)
                : kind == RequestTable.NEW && orders.isCancelable(order);
    }

    private static boolean isBulkReason(Reason reason) {
        return reason == Reason.KILL_SWITCH || reason == Reason.CANCEL_ALL || reason == Reason.STRATEGY_DISCONNECTED;
    }

    private int findRow(int sessionId) {
        return rows.findRow(sessionId, 0);
    }
}
