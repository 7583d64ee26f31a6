package com.rakestone.engine.fix;

import static com.rakestone.engine.fix.SequencedSessionTable.GAP_END_NUMBER;
import static com.rakestone.engine.state.SessionTable.IS_CLOSING;
import static com.rakestone.engine.state.SessionTable.IS_RESYNC_REQUESTED;
import static com.rakestone.engine.state.SessionTable.UNANSWERED_COUNT;

import com.rakestone.engine.api.OutboundQueue.Phase;
import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.table.Column;
import com.rakestone.engine.venue.JournalRestore;
import com.rakestone.engine.venue.SessionHandler;
import com.rakestone.engine.venue.SessionOrders;
import com.rakestone.engine.venue.SessionResets;
import com.rakestone.protocol.OutboundMessage;
import com.rakestone.protocol.sbe.Reason;
import java.util.concurrent.TimeUnit;

/** The work of a sequenced session's timer entry: heartbeats, retries, timeouts, and the end of a day or of a break. */
final class SequencedTimers {
    private static final long RETRY_INTERVAL_MS = 1000;
    private static final long RESET_TIMEOUT_MS = 3000;

    /** A Heartbeat is due this much early, because the next timer entry would be too late for it. */
    private static final long HEARTBEAT_MARGIN_MS = 250;

    private static final int MAX_UNCONFIRMED_HEARTBEATS = 16;

    private final FixServices fix;
    private final EngineServices services;
    private final State state;
    private final SessionTable sessions;
    private final SequencedSessionTable layers;
    private final SessionHandler sessionHandler;
    private final JournalRestore restore;
    private final Connections connections;
    private final Slots slots;
    private final LostRequests lostRequests;
    private final DetachedOrders detachedOrders;
    private final RestorableQuantities restorableQuantities;
    private final SessionOrders sessionOrders;
    private final SessionResets resets;
    private final RecoveryCancels recoveryCancels;

    SequencedTimers(FixServices fix, SessionHandler sessionHandler, JournalRestore restore, Connections connections) {
        this.fix = fix;
        services = fix.services;
        this.sessionHandler = sessionHandler;
        this.restore = restore;
        this.connections = connections;
        state = fix.state;
        sessions = state.sessions;
        layers = fix.sequencedSessions;
        slots = fix.slots;
        lostRequests = new LostRequests(fix);
        detachedOrders = new DetachedOrders(fix);
        restorableQuantities = new RestorableQuantities(fix);
        sessionOrders = new SessionOrders(services);
        resets = new SessionResets(services);
        recoveryCancels = new RecoveryCancels(fix, connections);
    }

    /** A venue may be slow to answer a request, so only an unanswered TestRequest shows that it is unreachable. */
    void applyProbe(int sessionId) {
        if (layers.getPhase(sessionId) == Phase.OPEN) {
            slots.sendTestRequest(sessionId);
        }
    }

    void applyTimer(int sessionId, boolean isVenueSilent) {
        if (layers.isSet(sessionId, SequencedSessionTable.HAS_COPIES)) {
            fix.dropCopies.applyTimer(sessionId);
        }
        slots.dropStaleRequests(sessionId);
        boolean hasBacklog = new HeldExecutions(fix).updateBacklog(sessionId);
        if (hasBacklog || isVenueSilent || isRecoveryOverdue(sessionId)) {
            // A new order would not be sent, or its answer not read.
            sessionHandler.applyDown(sessionId);
        }
        if (connections.mayStartReset(sessionId)) {
            // The Heartbeat starts the reset, so that none is written to a socket that is already blocked.
            slots.sendTestRequest(sessionId);
        } else if (layers.getPhase(sessionId) == Phase.RESET_SENT
                && hasElapsed(sessionId, SequencedSessionTable.LAST_SLOT_TIME_NS, RESET_TIMEOUT_MS)) {
            connections.abandonConnection(sessionId);
        }
        if (layers.isLoggedOn(sessionId)) {
            recoveryCancels.sendCancels(sessionId);
            sendSessionMessages(sessionId);
        }
        if (sessions.isSet(sessionId, SessionTable.IS_DETACHING)) {
            return;
        }
        if (layers.getPhase(sessionId) == Phase.OPEN) {
            // A SessionDownEntry can follow the entry that opened the session.
            if (!hasBacklog && !isVenueSilent) {
                sessionHandler.markSessionUp(sessionId);
            }
            slots.massCancels.applyTimer(sessionId);
            expireRequests(sessionId);
            restorableQuantities.requestStatuses(sessionId);
            if (sessions.isSet(sessionId, SessionTable.IS_DETACHED)) {
                releaseDetachedSession(sessionId);
            } else if (layers.isSet(sessionId, SequencedSessionTable.HAS_REOPENED_ORDERS)) {
                detachedOrders.releaseReopenedOrders(sessionId);
            }
        }
        if (sessions.isSet(sessionId, IS_CLOSING) || sessions.isSet(sessionId, IS_RESYNC_REQUESTED)) {
            endOrders(sessionId);
        }
    }

    private boolean isRecoveryOverdue(int sessionId) {
        return layers.getPhase(sessionId) == Phase.RECOVERING
                && layers.isSet(sessionId, SequencedSessionTable.RECOVERY_DEADLINE_NS)
                && hasElapsed(sessionId, SequencedSessionTable.RECOVERY_DEADLINE_NS, 0);
    }

    private void sendSessionMessages(int sessionId) {
        if (hasElapsed(sessionId, SequencedSessionTable.RETRY_TIME_NS, RETRY_INTERVAL_MS)) {
            if (layers.isSet(sessionId, GAP_END_NUMBER) && !connections.hasInboundProgress(sessionId)) {
                new Resends(fix).startDeferredResend(sessionId);
            }
            if (layers.getPhase(sessionId) == Phase.RECOVERING
                    || sessions.isSet(sessionId, UNANSWERED_COUNT)
                    || slots.getUnconfirmedCount(sessionId)
                            >= Math.min(MAX_UNCONFIRMED_HEARTBEATS, (slots.computeWindow(sessionId) + 1) / 2)) {
                slots.sendTestRequest(sessionId);
            }
            connections.startRetryInterval(sessionId);
        }
        long intervalMs = layers.get(sessionId, SequencedSessionTable.HEARTBEAT_INTERVAL_MS) - HEARTBEAT_MARGIN_MS;
        if (hasElapsed(sessionId, SequencedSessionTable.LAST_SLOT_TIME_NS, intervalMs)) {
            slots.assignSlot(sessionId, OutboundMessage.Type.HEARTBEAT, 0);
        }
    }

    /** A request expires between one and two timeouts after its confirmation. An open gap may hide its answer. */
    private void expireRequests(int sessionId) {
        long timeoutMs = layers.get(sessionId, SequencedSessionTable.REPORT_TIMEOUT_MS);
        if (hasElapsed(sessionId, SequencedSessionTable.CHECKPOINT_TIME_NS, timeoutMs)
                && !layers.isSet(sessionId, GAP_END_NUMBER)) {
            long lastSlot = layers.get(sessionId, SequencedSessionTable.CHECKPOINT_SLOT);
            lostRequests.expireRequests(sessionId, lastSlot);
            detachedOrders.expireCancels(sessionId, lastSlot);
            connections.startReportTimeout(sessionId);
        }
    }

    private void releaseDetachedSession(int sessionId) {
        detachedOrders.sendCancels(sessionId);
        if (!detachedOrders.hasOrders(sessionId) && !sessions.isSet(sessionId, IS_RESYNC_REQUESTED)) {
            resets.resetSession(sessionId, 0);
        }
    }

    /** The venue has no message for the end of a day, so each order is canceled.  */
    private void endOrders(int sessionId) {
        boolean isResync = sessions.isSet(sessionId, IS_RESYNC_REQUESTED);
        long endOfDayCount = sessions.get(sessionId, IS_CLOSING);
        boolean isOpen = layers.getPhase(sessionId) == Phase.OPEN;
        boolean isWaiting =
                sessions.get(sessionId, UNANSWERED_COUNT) > endOfDayCount || detachedOrders.hasOrders(sessionId);
        if (isResync && !isOpen) {
            return;
        }
        Reason reason = isResync ? Reason.VENUE_BREAK : Reason.DAY_EXPIRED;
        if (sessionOrders.finishOrders(
                                sessionId,
                                Integer.MAX_VALUE,
                                order -> services.lifecycle().tryCancelOrder(order, reason))
                        > 0
                || isWaiting) {
            return;
        }
        if (isResync) {
            resets.resetSession(sessionId, 0);
            restore.finishIfReplayed();
        } else {
            sessionOrders.retireRequests(sessionId, Long.MAX_VALUE, Integer.MAX_VALUE);
            sessionOrders.finishClosing(sessionId);
        }
    }

    private boolean hasElapsed(int sessionId, Column startTimeNs, long durationMs) {
        return services.context().journalTimeNs - layers.get(sessionId, startTimeNs)
                >= TimeUnit.MILLISECONDS.toNanos(durationMs);
    }
}
