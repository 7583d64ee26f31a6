package com.rakestone.engine.order;

import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.SessionBacklogs;
import com.rakestone.engine.state.SessionTable;

/**
 * Shortens a step of a kill or bulk cancel while its cancels would only wait in a session's queue, ahead of other
 * requests. A step is never skipped, so a slow or busy session cannot stop the cancels. See journal/bulk-commands.md.
 */
final class CancelPacing {
    private static final int MAX_UNANSWERED_COUNT = 2048;

    /** With a step every 5 ms, a kill still queues 100,000 cancels a second, and a bulk cancel half as many. */
    private static final int BACKLOG_COST = 16;

    /** A strategy's new orders wait for its earlier cancels, so while it has one waiting, its cancels slow to an eighth. */
    private static final int OWN_BACKLOG_COST = 8 * BACKLOG_COST;

    private final SessionBacklogs backlog;
    private final OrderTable orders;
    private final SessionTable sessions;

    CancelPacing(OrderTable orders, SessionTable sessions, SessionBacklogs backlog) {
        this.backlog = backlog;
        this.orders = orders;
        this.sessions = sessions;
    }

    /** Returns how much of a step's budget the cancel of {@code order} takes. */
    int computeCost(int order) {
        int sessionId = orders.getInt(order, OrderTable.SESSION_ID);
        // The queue of a throttled or down session outlasts the steps, so pacing would only delay the other sessions.
        boolean isPaced = sessions.get(sessionId, SessionTable.UNANSWERED_COUNT) >= MAX_UNANSWERED_COUNT
                && !sessions.isSet(sessionId, SessionTable.IS_DOWN)
                && !sessions.isSet(sessionId, SessionTable.MAX_REQUESTS_PER_SECOND);
        if (!isPaced) {
            return 1;
        }
        long ownLength = backlog.getLengthWithAdmission(sessionId, orders.getInt(order, OrderTable.STRATEGY_ID));
        return ownLength >= MAX_UNANSWERED_COUNT ? OWN_BACKLOG_COST : BACKLOG_COST;
    }
}
