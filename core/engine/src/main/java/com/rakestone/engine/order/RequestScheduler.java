package com.rakestone.engine.order;

import static com.rakestone.engine.state.GroupTable.NEXT_RELEASE_TIME_NS;
import static com.rakestone.engine.state.SessionTable.BACKLOG_COUNT;
import static com.rakestone.engine.state.SessionTable.MAX_REQUESTS_PER_SECOND;
import static com.rakestone.engine.state.Strides.SESSIONS;

import com.rakestone.engine.state.EntryContext;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.SessionBacklogs;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import java.util.concurrent.TimeUnit;

/**
 * Decides when a request gets its number, which fixes its position in its session's output. A saturated session keeps a short
 * numbered queue, and the other requests take turns in the {@link SessionBacklogs}. See journal/session-throttle.md.
 */
public final class RequestScheduler {
    /** Behind a throttle, this many requests and those of a fiftieth of a second get their numbers at once. */
    private static final int MIN_WINDOW = 4;

    private static final int WINDOWS_PER_SECOND = 50;

    /** The answers of a distant venue are too late for that window, so the time releases up to a quarter of a second's. */
    private static final int TIMED_WINDOWS_PER_SECOND = 4;

    /** Longer than the period of the sender's pace, so that the time alone builds no numbered queue. */
    private static final long RELEASE_PERIOD_NS = TimeUnit.MILLISECONDS.toNanos(1060);

    private static final long TICK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(5);

    /** A session without a throttle gets a backlog only from the cancels that the gateway makes itself. */
    private static final int UNTHROTTLED_WINDOW = 4096;

    private final State state;
    private final SessionTable sessions;
    private final SessionBacklogs backlog;
    private final EntryContext context;

    RequestScheduler(State state, EntryContext context) {
        this.state = state;
        this.context = context;
        sessions = state.sessions;
        backlog = state.backlog;
    }

    /** The arguments are the columns of the request table. */
    void queueRequest(int sessionId, int kind, int order, long argument) {
        long[] words = sessions.getWords();
        long session = SESSIONS.getOffset(sessionId);
        if ((BACKLOG_COUNT.get(words, session) | MAX_REQUESTS_PER_SECOND.get(words, session)) == 0) {
            state.requests.enqueueRequest(sessionId, kind, order, argument);
        } else {
            scheduleRequest(sessionId, kind, order, argument);
        }
    }

    /** As {@link #queueRequest}, but it can start a backlog at a session without a throttle. */
    void scheduleRequest(int sessionId, int kind, int order, long argument) {
        if (!backlog.hasRequests(sessionId)) {
            if (hasRoom(sessionId) || !mayHaveBacklog(sessionId)) {
                state.requests.enqueueRequest(sessionId, kind, order, argument);
                return;
            }
            backlog.setReleaseTimeNs(
                    sessionId, Math.max(backlog.getReleaseTimeNs(sessionId), context.journalTimeNs + TICK_INTERVAL_NS));
        }
        backlog.addRequest(
                sessionId,
                state.orders.getInt(order, OrderTable.STRATEGY_ID),
                kind,
                order,
                argument,
                context.journalTimeNs);
        releaseRequests(sessionId);
    }

    /** A session's layer calls this after each entry that may have shortened its queue, or opened the session. */
    public void releaseRequests(int sessionId) {
        if (BACKLOG_COUNT.isSet(sessions.getWords(), SESSIONS.getOffset(sessionId))) {
            releaseBacklog(sessionId);
        }
    }

    /** Returns the journal time at which {@link #applyTick} is due, or {@link Long#MAX_VALUE}. */
    public long getNextTimerNs() {
        return state.group.isSet(NEXT_RELEASE_TIME_NS) ? state.group.get(NEXT_RELEASE_TIME_NS) : Long.MAX_VALUE;
    }

    public void applyTick() {
        if (getNextTimerNs() <= context.journalTimeNs) {
            state.group.set(NEXT_RELEASE_TIME_NS, 0);
            for (int sessionId = 1; sessionId < sessions.getRowLimit(); sessionId++) {
                releaseRequests(sessionId);
            }
        }
    }

    private void releaseBacklog(int sessionId) {
        if (!mayHaveBacklog(sessionId)) {
            backlog.numberAllRequests(sessionId);
            return;
        }
        long requestsPerSecond = sessions.get(sessionId, MAX_REQUESTS_PER_SECOND);
        long timedWindow = requestsPerSecond != 0
                        && state.layers.getSessionLayer(sessionId).isOpen(sessionId)
                ? MIN_WINDOW + requestsPerSecond / TIMED_WINDOWS_PER_SECOND
                : 0;
        long intervalNs = requestsPerSecond == 0 ? 0 : RELEASE_PERIOD_NS / requestsPerSecond;
        long window = computeWindow(sessionId);
        long nowNs = context.journalTimeNs;
        long releaseTimeNs = Math.max(backlog.getReleaseTimeNs(sessionId), nowNs - 2 * TICK_INTERVAL_NS);
        // Strategies that start to send after an order's admission must not delay it without a bound.
        long overdueTimeNs = nowNs - TimeUnit.MILLISECONDS.toNanos(state.group.get(GroupTable.MAX_THROTTLE_WAIT_MS));
        long queuedCount = state.layers.countQueuedRequests(sessionId);
        for (;
                backlog.hasRequests(sessionId)
                        && (queuedCount < window || (queuedCount < timedWindow && releaseTimeNs <= nowNs));
                queuedCount++) {
            backlog.numberNextRequest(sessionId, overdueTimeNs);
            releaseTimeNs = Math.min(releaseTimeNs, nowNs + window * intervalNs) + intervalNs;
        }
        backlog.setReleaseTimeNs(sessionId, releaseTimeNs);
        if (backlog.hasRequests(sessionId) && queuedCount < timedWindow) {
            long tickTimeNs = Math.max(releaseTimeNs, nowNs + TICK_INTERVAL_NS);
            state.group.set(NEXT_RELEASE_TIME_NS, Math.min(getNextTimerNs(), tickTimeNs));
        }
    }

    /** The unanswered requests are an upper bound of the queue, and need no call of the layer. */
    private boolean hasRoom(int sessionId) {
        long window = computeWindow(sessionId);
        return sessions.get(sessionId, SessionTable.UNANSWERED_COUNT) < window
                || state.layers.countQueuedRequests(sessionId) < window;
    }

    private long computeWindow(int sessionId) {
        long requestsPerSecond = sessions.get(sessionId, MAX_REQUESTS_PER_SECOND);
        return requestsPerSecond == 0 ? UNTHROTTLED_WINDOW : MIN_WINDOW + requestsPerSecond / WINDOWS_PER_SECOND;
    }

    /**
     * The end of a day, a break and the check after a cold start work on the numbered requests. Without a layer, the venue
     * sees those numbers, so a journal that is restored must give each request the same one again.
     */
    private boolean mayHaveBacklog(int sessionId) {
        return sessions.hasLayer(sessionId)
                && state.group.isSet(GroupTable.IS_DAY_OPEN)
                && !sessions.isSet(sessionId, SessionTable.IS_CLOSING)
                && !sessions.isSet(sessionId, SessionTable.HAS_BREAK)
                && !sessions.isSet(sessionId, SessionTable.IS_DETACHED)
                && !sessions.isSet(sessionId, SessionTable.FIRST_UNKNOWN_NUMBER);
    }
}
